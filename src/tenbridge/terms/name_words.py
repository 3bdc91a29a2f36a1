"""The words around a typed name, without accents, punctuation or capitals."""


def _split_list(words: str) -> frozenset[str]:
    return frozenset(words.split())


TITLES = _split_list(
    "mr mrs ms miss mx master messrs dr drs doctor prof professor sir dame lord lady rev revd reverend fr "
    "father hon honourable rt judge capt captain col colonel gen lt maj major sgt rabbi imam pastor sheikh "
    "haji alhaji hajj chief engr eng adv herr herrn frau dipl ing mag med jur phil rer nat mme mlle monsieur "
    "madame maitre sig sigra ra signor signora dott dottssa ssa avv geom rag sr sra srta senor senora don "
    "dona dra lic dhr mevr mw mevrouw ir pan pani shri smt sri datuk dato the estate executors of late cllr "
    "councillor senator kfm"
)
SUFFIXES = _split_list(
    "jr jnr junior sr snr senior ii iii iv phd md dds mba msc bsc llb llm cpa cfa esq esquire obe mbe cbe qc "
    "kc mp mr mrs ms miss dr prof deceased decd"
)
# The spellings of one legal form. Each with two letters is also somebody's name, as "Sá" is.
LEGAL_FORMS = {
    form: spellings
    for spellings in (
        each.split("/")
        for each in _split_list(
            "ltd/limited inc/incorporated corp/corporation co/company llc llp lp plc pty pte pvt gmbh mbh ag "
            "kg ohg ug se sa sas sarl spa srl sl slu lda ltda bv nv ab as aps asa oy oyj kft sro doo ooo jsc "
            "pjsc fze fzco fzc dmcc sdn bhd"
        )
    )
    for form in spellings
}
LEADING_COMPANY_WORDS = _split_list("the ooo oao zao pao jsc pjsc llc tov uab sia pt sarl sas sci")
COMPANY_WORDS = _split_list(
    "associates bank brothers bros capital consulting enterprises foundation fund group holding holdings "
    "industries insurance international investments logistics management partners properties services "
    "solutions sons systems technologies trading trust ventures"
)
CERTAIN_CONJUNCTIONS = _split_list("& + and und oder and/or e/o u/o")
# The others are also initials, particles or names, as in "José Ortega y Gasset".
CONJUNCTIONS = CERTAIN_CONJUNCTIONS | _split_list("e y et en or ou")
# These alone are no name, as in "Maria Rossi (joint account)".
REMARK_WORDS = _split_list(
    "account acct business personal sole trader closed current deceased executor holder joint minor savings "
    "trustee"
)
