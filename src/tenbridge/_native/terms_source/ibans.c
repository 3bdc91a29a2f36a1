#include "ibans.h"

#include "hash.h"

enum { PREFIX_LENGTH = 4 };

static const char *const COUNTRIES_BY_IBAN_LENGTH[] = {
    [15] = " no ",
    [16] = " be ",
    [18] = " dk fi fk fo gl nl sd ",
    [19] = " mk si ",
    [20] = " at ba ee kz lt lu mn xk ",
    [21] = " ch hr li lv ",
    [22] = " bg bh cr de gb ge ie me rs va ",
    [23] = " ae gi il iq om so tl ",
    [24] = " ad cz es md pk ro sa se sk tn vg ",
    [25] = " ly pt st ",
    [26] = " is tr ",
    [27] = " bi dj fr gr it mc mr sm ",
    [28] = " al az by cy do gt hn hu lb ni pl sv ",
    [29] = " br eg ps qa ua ",
    [30] = " jo kw mu ye ",
    [31] = " mt sc ",
    [32] = " lc ",
    [33] = " ru ",
};

/* After the prefix come the codes of the bank and branch, the account number, and in some countries check digits or
 * a currency. These tables give the lengths of the first and last part. */
static const char *const COUNTRIES_BY_BANK_CODE_LENGTH[] = {
    [2] = " ee fk ge md sa sd ",
    [3] = " ae be kz lu me mk rs se tl va ",
    [4] = " az bh cr dk do fo gi gl hn kw lc lv mn ni nl no om pk ps qa ro sv vg xk ",
    [5] = " at ch li lt si tn ",
    [6] = " ba fi il is ly tr ua ",
    [7] = " gr hr iq so ",
    [8] = " ad al by cy de eg gt hu jo lb mu pl pt sc st ye ",
    [9] = " mt ru ",
    [10] = " bg bi cz dj es fr gb ie mc mr sk ",
    [11] = " it sm ",
    [13] = " br ",
};
static const char *const COUNTRIES_BY_SUFFIX_LENGTH[] = {
    [2] = " ba be bi br dj fr mc me mk mr pt rs si st tl tn xk ",
    [3] = " sc ",
    [6] = " mu ",
    [10] = " is ",
};

bool has_iban_prefix(const Word *word) {
    const uint32_t *prefix = word->characters;
    return word->length >= 4 && is_ascii_digit(prefix[2]) && is_ascii_digit(prefix[3]) && prefix[0] - 'a' < 26 &&
           prefix[1] - 'a' < 26;
}

static unsigned extend_iban_checksum(unsigned remainder, const uint32_t *start, const uint32_t *end) {
    for (const uint32_t *next = start; next < end; next++)
        remainder = (is_ascii_digit(*next) ? 10 * remainder + *next - '0' : 100 * remainder + *next - 'a' + 10) % 97;
    return remainder;
}

/* ISO 7064 MOD 97-10, over the characters after the prefix and then the prefix. */
bool has_iban_checksum(const Word *first, const Word *stop) {
    const uint32_t *prefix_end = first->characters + PREFIX_LENGTH;
    unsigned remainder = extend_iban_checksum(0, prefix_end, first->characters + first->length);
    for (const Word *word = first + 1; word < stop; word++)
        remainder = extend_iban_checksum(remainder, word->characters, word->characters + word->length);
    return extend_iban_checksum(remainder, first->characters, prefix_end) == 1;
}

const Word *find_iban_stop(const Word *first) {
    if (!has_iban_prefix(first)) return NULL;
    size_t length = 0;
    for (const Word *word = first; word - first < MAX_GROUPS && word->is_group && (word == first || word->joint);
         word++) {
        length += word->length;
        if (length >= sizeof COUNTRIES_BY_IBAN_LENGTH / sizeof *COUNTRIES_BY_IBAN_LENGTH) break;
        if (!is_listed(COUNTRIES_BY_IBAN_LENGTH[length], first->characters, 2)) continue;
        bool needs_checksum = word > first && is_identifier(join_words(first, first + 1));
        return !needs_checksum || has_iban_checksum(first, word + 1) ? word + 1 : NULL;
    }
    return NULL;
}

/* Returns the index of the list that has `country`, or 0. */
static size_t find_country(const char *const *lists, size_t list_count, const uint32_t *country) {
    for (size_t index = 0; index < list_count; index++)
        if (is_listed(lists[index], country, 2)) return index;
    return 0;
}

#define FIND_COUNTRY(lists, country) find_country(lists, sizeof lists / sizeof *lists, country)

static void add_identifier(Alternatives *keys, const uint32_t *start, const uint32_t *end) {
    JoinedWords words = {.length = end - start};
    for (const uint32_t *next = start; next < end; next++) words.digit_count += is_ascii_digit(*next);
    if (is_identifier(words)) add_alternative(keys, hash_characters(HASH_SEED, start, words.length));
}

void add_account_keys(const Word *first, const Word *stop, Alternatives *keys) {
    Characters iban;
    if (!copy_characters(first, stop, &iban)) return;
    const uint32_t *end = iban.values + iban.length, *digits = end;
    const uint32_t *account = iban.values + PREFIX_LENGTH + FIND_COUNTRY(COUNTRIES_BY_BANK_CODE_LENGTH, iban.values);
    const uint32_t *account_end = end - FIND_COUNTRY(COUNTRIES_BY_SUFFIX_LENGTH, iban.values);
    add_identifier(keys, account, account_end);
    while (digits > iban.values + PREFIX_LENGTH && is_ascii_digit(digits[-1])) digits--;
    if (digits < account) add_identifier(keys, digits, end);
    while (account < account_end && *account == '0') account++;
    add_identifier(keys, account, account_end);
}
