#include "occurrences.h"

enum { MAX_RADIX_BITS = 11, MAX_INSERTION_SORT_COUNT = 24 };

static void sort_by_insertion(Occurrence *items, size_t count) {
    for (size_t i = 1; i < count; i++) {
        Occurrence item = items[i];
        size_t index = i;
        for (; index && items[index - 1].key > item.key; index--) items[index] = items[index - 1];
        items[index] = item;
    }
}

/* A radix sort. Each pass takes the highest bits in which the keys differ. */
void sort_occurrences(Occurrence *items, Occurrence *scratch, size_t count) {
    if (count <= MAX_INSERTION_SORT_COUNT) return sort_by_insertion(items, count);
    uint64_t differences = 0;
    for (size_t i = 1; i < count; i++) differences |= items[i].key ^ items[0].key;
    if (!differences) return;
    int bit_count = 63 - __builtin_clzll(count);
    bit_count = bit_count < MAX_RADIX_BITS ? bit_count : MAX_RADIX_BITS;
    size_t mask = ((size_t)1 << bit_count) - 1;
    int shift = 64 - bit_count - __builtin_clzll(differences | mask);
    uint32_t cursors[mask + 2];
    memset(cursors, 0, sizeof cursors);
    for (size_t i = 0; i < count; i++) cursors[(items[i].key >> shift & mask) + 1]++;
    for (size_t digit = 1; digit <= mask; digit++) cursors[digit] += cursors[digit - 1];
    for (size_t i = 0; i < count; i++) scratch[cursors[items[i].key >> shift & mask]++] = items[i];
    memcpy(items, scratch, count * sizeof *items);
    for (size_t digit = 0, start = 0; digit <= mask; start = cursors[digit++])
        if (cursors[digit] - start > 1) sort_occurrences(items + start, scratch, cursors[digit] - start);
}
