// The queue of simulated events.
#pragma once
#include "options.h"

struct Callback {
    void (*invoke)(const void *) = nullptr;
    alignas(8) char captures[24];
    Callback() = default;
    template <class Function> Callback(Function function) {
        static_assert(sizeof function <= sizeof captures);
        memcpy(captures, &function, sizeof function);
        invoke = [](const void *data) { (*static_cast<const Function *>(data))(); };
    }
    void operator()() const { if (invoke) invoke(captures); }
};

struct Event { double time; Callback callback; int next; };
constexpr double TICK_S = 10 * US;
constexpr long WHEEL_SIZE = 1 << 17;
vector<Event> events;
vector<std::pair<int, int>> wheel(WHEEL_SIZE, {-1, -1});
int free_event = -1;
long tick = long(START_TIME / TICK_S);

void schedule_call(double time, Callback callback) {
    int index = free_event;
    if (index < 0) index = events.size(), events.emplace_back();
    else free_event = events[index].next;
    events[index] = {time, callback, -1};
    auto &[first, last] = wheel[std::clamp(long(time / TICK_S), tick, tick + WHEEL_SIZE - 1) % WHEEL_SIZE];
    (first < 0 ? first : events[last].next) = index, last = index;
}

void run_events(double end_time) {
    for (; tick * TICK_S < end_time; tick++)
        for (int &first = wheel[tick % WHEEL_SIZE].first; first >= 0;) {
            int index = first;
            Event event = events[index];
            first = event.next, events[index].next = free_event, free_event = index;
            if (long(event.time / TICK_S) > tick) schedule_call(event.time, event.callback);
            else now = max(now, event.time), event.callback();
        }
}

// Objects are reused after `capacity` allocations, which must take longer than the search timeout.
template <class Item> struct Ring {
    vector<Item> items;
    size_t position = 0;
    Item *allocate_items(int count = 1) {
        if (position + count > items.size()) position = 0;
        std::fill_n(&items[position], count, Item());
        return &items[(position += count) - count];
    }
};
