#pragma once

#include <stdbool.h>

typedef bool (*Task)(void *context);

/* Runs `task` in a new thread of low CPU priority, waits for it, and returns its result.
 *
 * The calling thread keeps its priority. It takes the GIL again afterwards, and a thread that is
 * descheduled while it holds the GIL would stall the event loop. */
bool run_in_background(Task task, void *context);

/* Runs `task` in the thread that waits for this one in `run_in_background`, or else in this one. */
bool run_in_foreground(Task task, void *context);
