/* Dates and times, and the keys that all spellings of one day share. */
#pragma once

#include "patterns.h"

/* A date is certain if it has one reading, a year of four digits and a known month. */
typedef struct {
    const Word *stop;
    unsigned year, month, day; /* `month` is 0 for a word that is no known month name */
    bool may_be_swapped;       /* As the day and month of "03/04/2026" */
    bool is_certain;
} Date;

/* Returns whether the three `words` are a date of numbers. */
bool is_numeric_date(const Word *words);
/* A date of numbers, a range of two such dates, or a time. */
const Word *find_date_stop(const Word *first);
/* As the "15" of "Mar 15" is. */
bool is_day_after_month(const Word *word);
/* Reads a date of numbers, or one such as "4th of March 2026", "March 4, 2026" and "04MAR26". */
bool read_date(const Word *first, Date *date);

/* Adds the exact key of a certain date, or the possible keys of another. */
void add_stored_date_keys(const Date *date, Alternatives *keys);
/* Adds the keys under which a document has, or may have, a reading of `date`. */
void add_possible_date_keys(const Date *date, Alternatives *keys);
