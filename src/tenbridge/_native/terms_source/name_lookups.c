/* Selects the candidates for a table's names. Nearly all of its keys are in no document, so those are dropped first. */
#include "names.h"
#include "occurrences.h"
#include "scored_text.h"

/* A lookup takes about as long as reading this many bytes of a segment's terms in sequence. */
enum { BYTES_PER_LOOKUP = 1024 };

typedef struct {
    const NameTable *table;
    const NameFilter *filter;
    uint8_t *is_present; /* For each key: some segment may have it. */
} Presence;

/* The key table drops a hash's lowest bit. */
static inline void mark_word(const Presence *presence, uint64_t hash) {
    size_t bit = hash >> (64 - NAME_FILTER_BITS);
    if (!(presence->filter->bits[bit / 64] >> bit % 64 & 1)) return;
    const NameTable *table = presence->table;
    for (const NameKey *key = table->keys + presence->filter->starts[bit / 64]; key < table->keys_end && key->hash <= (hash | 1); key++)
        presence->is_present[key - table->keys] |= key->hash >> 1 == hash >> 1;
}

static void mark_stored_words(const Presence *presence, Segment *segment) {
    const TermEntry *entries = segment->scored.entries, *entries_end = entries + segment->scored.footer.term_count;
    for (const TermEntry *entry = entries; entry < entries_end; entry++)
        mark_word(presence, entry->hash), mark_word(presence, invert_form_hash(entry->hash));
    KeyCursor cursor = {.next = segment->keys.entries, .end = segment->keys.end};
    while (read_key_entry(&cursor) && cursor.key.field == WORD_KIND) mark_word(presence, cursor.key.value);
    segment->is_damaged |= !verify_blocks(&segment->blocks, entries, entries_end) ||
                           !verify_blocks(&segment->blocks, segment->keys.entries, cursor.next);
}

static void add_word_rows(RowSet *rows, Segment *segments, size_t segment_count, uint64_t hash) {
    for (size_t i = 0; i < segment_count; i++) add_range_rows(rows, &segments[i], (KeyRange){WORD_KIND, hash, hash}, (Span){0});
}

static void mark_present_keys(const Presence *presence, Segment *segment) {
    const NameTable *table = presence->table;
    size_t key_count = table->keys_end - table->keys;
    if (segment->scored.footer.term_count * sizeof(TermEntry) + segment->footer.key_entry_size < key_count * BYTES_PER_LOOKUP)
        return mark_stored_words(presence, segment);
    for (size_t i = 0; i < key_count; i++) {
        if (presence->is_present[i]) continue;
        RowSet rows = {.row_count = SIZE_MAX, .stops_at_first = true};
        add_word_rows(&rows, segment, 1, table->keys[i].hash);
        presence->is_present[i] = rows.count > 0;
    }
}

/* The present keys of one name. An occurrence's value is the index of its key. */
typedef struct {
    const NameTable *table;
    const Occurrence *first, *stop;
    Segment *segments;
    size_t segment_count;
} NameKeys;

/* Both consume `other`. A set without a bitmap is empty. */
static void intersect_rows(RowSet *rows, RowSet other) {
    rows->has_failed |= other.has_failed;
    uint64_t any_bits = 0;
    for (size_t i = 0; rows->bitmap && other.bitmap && i <= rows->row_count / 64; i++) any_bits |= rows->bitmap[i] &= other.bitmap[i];
    if (!any_bits) free(rows->bitmap), rows->bitmap = NULL;
    free(other.bitmap);
}

static void unite_rows(RowSet *rows, RowSet other) {
    rows->has_failed |= other.has_failed;
    if (!rows->bitmap) return (void)(rows->bitmap = other.bitmap);
    for (size_t i = 0; other.bitmap && i <= rows->row_count / 64; i++) rows->bitmap[i] |= other.bitmap[i];
    free(other.bitmap);
}

static RowSet find_key_rows(const NameKeys *keys, RowSet empty_rows, const NameKey *key) {
    add_word_rows(&empty_rows, keys->segments, keys->segment_count, key->hash);
    return empty_rows;
}

/* Returns the rows with any spelling of the name's word `index`. */
static RowSet find_spelling_rows(const NameKeys *keys, RowSet empty_rows, unsigned index) {
    RowSet rows = empty_rows;
    const NameKey *prefixes[MAX_NAME_CHARACTERS] = {0}, *suffixes[MAX_NAME_CHARACTERS] = {0};
    for (const Occurrence *each = keys->first; each < keys->stop; each++) {
        const NameKey *key = &keys->table->keys[each->value];
        if (!(get_key_words(key) >> index & 1)) continue;
        if (key->kind <= EDIT_KEY) add_word_rows(&rows, keys->segments, keys->segment_count, key->hash);
        else if (key->kind <= SUFFIX_KEY) (key->kind == PREFIX_KEY ? prefixes : suffixes)[key->length] = key;
    }
    for (size_t length = 0; length < MAX_NAME_CHARACTERS; length++) {
        if (!prefixes[length] || !suffixes[length]) continue;
        RowSet split_rows = find_key_rows(keys, empty_rows, prefixes[length]);
        intersect_rows(&split_rows, find_key_rows(keys, empty_rows, suffixes[length]));
        unite_rows(&rows, split_rows);
    }
    return rows;
}

static void add_rows_of_name(RowSet *rows, const NameKeys *keys, const Name *name) {
    uint32_t required_words = name->words & ~(name->middle_words | name->family_words), present_words = 0;
    for (const Occurrence *each = keys->first; each < keys->stop; each++) {
        const NameKey *key = &keys->table->keys[each->value];
        present_words |= key->kind != PREFIX_KEY ? get_key_words(key) : 0;
    }
    uint32_t other_words = name->family_words ? name->other_words & present_words : 0;
    if (!required_words || (required_words & ~present_words) || (name->family_words && !other_words)) return;
    RowSet empty_rows = {.mask = rows->mask, .row_count = rows->row_count};
    RowSet name_rows = find_spelling_rows(keys, empty_rows, __builtin_ctz(required_words));
    while ((required_words &= required_words - 1) && name_rows.bitmap)
        intersect_rows(&name_rows, find_spelling_rows(keys, empty_rows, __builtin_ctz(required_words)));
    if (other_words && name_rows.bitmap) {
        RowSet other_rows = empty_rows;
        for (; other_words; other_words &= other_words - 1)
            unite_rows(&other_rows, find_spelling_rows(keys, empty_rows, __builtin_ctz(other_words)));
        intersect_rows(&name_rows, other_rows);
    }
    unite_rows(rows, name_rows);
}

void fill_name_filter(NameFilter *filter, const NameTable *table) {
    for (size_t i = table->keys_end - table->keys; i--;) {
        size_t bit = table->keys[i].hash >> (64 - NAME_FILTER_BITS);
        filter->bits[bit / 64] |= UINT64_C(1) << bit % 64, filter->starts[bit / 64] = i;
    }
}

void add_name_rows(RowSet *rows, Segment *segments, size_t segment_count, const NameTable *table, const NameFilter *filter) {
    size_t key_count = table->keys_end - table->keys, count = 0;
    NameFilter *own_filter = filter ? NULL : calloc(1, sizeof *own_filter);
    if (own_filter) fill_name_filter(own_filter, table);
    Presence presence = {table, filter ? filter : own_filter, calloc(key_count + 1, 1)};
    Occurrence *present = malloc((2 * key_count + 1) * sizeof *present);
    if (!(rows->has_failed |= !presence.filter || !presence.is_present || !present)) {
        for (size_t i = 0; i < segment_count; i++) mark_present_keys(&presence, &segments[i]);
        const uint8_t *end = presence.is_present + key_count;
        for (const uint8_t *next = presence.is_present; (next = memchr(next, 1, end - next)); next++) {
            size_t index = next - presence.is_present;
            if (table->keys[index].name < table->name_count) present[count++] = (Occurrence){table->keys[index].name, index};
        }
        sort_occurrences(present, present + count, count);
    }
    for (NameKeys keys = {table, present, present, segments, segment_count}; count && keys.first < present + count; keys.first = keys.stop) {
        while (keys.stop < present + count && keys.stop->key == keys.first->key) keys.stop++;
        add_rows_of_name(rows, &keys, &table->names[keys.first->key]);
    }
    free(own_filter), free(presence.is_present), free(present);
}
