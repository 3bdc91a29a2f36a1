/* IBANs, and the account numbers that they contain. */
#pragma once

#include "patterns.h"

/* Two letters and two digits start an IBAN. It ends at the length that its country prescribes. A word that is an
 * identifier by itself, such as a VAT number, starts a longer IBAN only if the checksum is valid. */
bool has_iban_prefix(const Word *word);
const Word *find_iban_stop(const Word *first);
bool has_iban_checksum(const Word *first, const Word *stop);

/* Adds the domestic spellings of the IBAN [first, stop): its account number with and without leading zeros, and the
 * digits of its bank code and account number together. */
void add_account_keys(const Word *first, const Word *stop, Alternatives *keys);
