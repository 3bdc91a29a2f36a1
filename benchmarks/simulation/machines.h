// Threads that compete for vCPUs and the GIL, on hosts that steal time, and their messages.
#pragma once
#include "events.h"

struct Stalls {
    Random random;
    double fraction = 0, median_s = 0, sigma = 0, start = START_TIME - 1, end = START_TIME - 1;
    void draw_next_stall() {
        start = end + random.draw_exponential(median_s * exp(sigma * sigma / 2) * (1 - fraction) / fraction);
        end = start + random.draw_lognormal(median_s, sigma);
    }
    double compute_end_time(double time, double work_s) {
        if (!fraction) return time + work_s;
        while (end <= time) draw_next_stall();
        while (time + work_s > start) work_s -= max(start - time, 0.0), time = end, draw_next_stall();
        return time + work_s;
    }
    bool is_stalled() {
        while (fraction && end <= now) draw_next_stall();
        return fraction && start <= now;
    }
};

enum ThreadKind { NODE_LOOP, SCAN, NODE_AUDIT, GATEWAY_THREAD, TUNNEL, DRIVER, THREAD_KIND_COUNT };
struct Step { float cost_s; bool needs_gil; Callback on_end; };
struct Machine; struct Process; struct ScanTask;

struct Thread {
    Machine *machine; Process *process; ThreadKind kind;
    double cost_factor = 1, wake_up_s = 0, extra_cost_s = 0, slice_start = 0, gil_request_time = 0;
    double busy_s = 0, step_start = 0, cpu_s = 0;
    std::deque<Step> steps, continuations;
    Step running;
    int core = 0, turn_step_count = 0, turn_request_count = 0, turn_request_limit = 0;
    bool is_sleeping = true;
    ScanTask *task = nullptr;
    double remaining_s = 0, scan_start = 0;
};

struct Machine {
    vector<Stalls> cores;
    vector<int> idle_cores;
    std::deque<Thread *> run_queue;
    Thread *sender, *receiver;
    double steal = 0;
};

struct Target; struct Route; struct Call; struct Query;

struct Process {
    Machine *machine; Thread *loop, *audit_thread, *gil_holder = nullptr, *gil_waiter = nullptr;
    Stalls pauses;
    int site = 0, index = 0;
    double lag_s = 0, backlog_s = 0, typical_size = 0, load = 0, sampled_busy_s = 0, sampled_cpu_s = 0;
    vector<Route *> routes;
    vector<Target *> peers;
    // The audit log.
    vector<Callback> audit_waiters, writing_waiters;
    double audit_due_time = INFINITY, audit_interval_end = 0, typical_write_s = 0, write_start = 0;
    bool is_writing = false, has_urgent_record = false;
    // A node.
    vector<Thread *> idle_threads;
    vector<ScanTask *> scan_queue;
    int thread_count = 0, running_count = 0, set = 0, cancellation_counts[12] = {};
    double scan_s = 0, unit_cost_s = 0, virtual_time = 0, backlog_start = 0, finish_tags[2][SITE_COUNT] = {};
    // A gateway.
    vector<Query *> queries;
    double last_flush_time = 0, sustained_time = 0, sample_time = 0, queue_delay_s = 0;
    bool is_flush_scheduled = false;
};

double cpu_seconds[THREAD_KIND_COUNT];
bool is_in_window() { return now >= window_start && now < window_end; }
void run_thread(Thread *thread);
bool select_scan_step(Thread *thread);

void assign_core(Thread *thread, int core, double delay_s) {
    thread->core = core, thread->slice_start = now;
    schedule_call(thread->machine->cores[core].compute_end_time(now, delay_s), [thread] { run_thread(thread); });
}

void wake_thread(Thread *thread) {
    Machine *machine = thread->machine;
    auto &idle = machine->idle_cores;
    thread->is_sleeping = false, thread->extra_cost_s += thread->wake_up_s;
    if (idle.empty()) return thread->kind == SCAN ? machine->run_queue.push_back(thread) : machine->run_queue.push_front(thread);
    auto position = std::find(idle.begin(), idle.end(), thread->core);
    if (position == idle.end()) position = idle.begin() + generator.draw_index(idle.size());
    int core = *position;
    idle.erase(position), assign_core(thread, core, 50 * US);
}

void release_core(Thread *thread) {
    Machine *machine = thread->machine;
    if (machine->run_queue.empty()) return machine->idle_cores.push_back(thread->core);
    assign_core(machine->run_queue.front(), thread->core, 0), machine->run_queue.pop_front();
}

void release_gil(Process *process, bool is_forced) {
    Thread *waiter = process->gil_waiter;
    process->gil_holder = is_forced ? waiter : nullptr, process->gil_waiter = nullptr;
    if (waiter) wake_thread(waiter);
}

void finish_step(Thread *thread) {
    thread->busy_s += now - thread->step_start;
    Callback(thread->running.on_end)();
    if (Process *process = thread->process; process && process->gil_holder == thread)
        release_gil(process, process->gil_waiter && now - process->gil_waiter->gil_request_time > 0.5 * MS);
    run_thread(thread);
}

void start_turn(Thread *thread, int step_count) {
    int saved_count = max(thread->turn_request_limit - thread->turn_request_count, 0);
    thread->turn_request_limit = min(saved_count + options.turn_limit, options.backlog_turn_limit);
    thread->turn_step_count = step_count - 1, thread->turn_request_count = 0;
}

void run_thread(Thread *thread) {
    Machine *machine = thread->machine;
    Process *process = thread->process;
    if (process && process->pauses.is_stalled()) {
        schedule_call(process->pauses.end + US, [thread] { wake_thread(thread); });
        return release_core(thread);
    }
    if (thread->continuations.empty() && thread->steps.empty() && !(thread->kind == SCAN && select_scan_step(thread))) {
        thread->is_sleeping = true;
        return release_core(thread);
    }
    if (!machine->run_queue.empty() && now - thread->slice_start > TIME_SLICE_S) {
        machine->run_queue.push_back(thread);
        return release_core(thread);
    }
    auto &queue = thread->continuations.empty() ? thread->steps : thread->continuations;
    if (queue.front().needs_gil && options.has_gil) {
        if (process->gil_holder && process->gil_holder != thread) {
            if (!thread->gil_request_time) thread->gil_request_time = now;
            process->gil_waiter = thread;
            return release_core(thread);
        }
        process->gil_holder = thread, thread->gil_request_time = 0;
    }
    if (&queue == &thread->steps && thread->turn_step_count-- <= 0)
        start_turn(thread, queue.size());
    thread->running = queue.front(), queue.pop_front();
    double cost_s = thread->cost_factor * thread->running.cost_s + thread->extra_cost_s;
    thread->extra_cost_s = 0, thread->step_start = now, thread->cpu_s += cost_s;
    if (is_in_window()) cpu_seconds[thread->kind] += cost_s;
    schedule_call(machine->cores[thread->core].compute_end_time(now, cost_s), [thread] { finish_step(thread); });
}

void add_step(Thread *thread, double cost_s, Callback on_end, bool needs_gil = false) {
    thread->steps.push_back({float(cost_s), needs_gil, on_end});
    if (thread->is_sleeping) wake_thread(thread);
}
void call_soon(Process *process, double cost_s, Callback callback) { add_step(process->loop, cost_s, callback, true); }
// Only a running callback of `process` may call this. `callback` precedes all other ready callbacks.
void continue_callback(Process *process, double cost_s, Callback callback) {
    process->loop->continuations.push_back({float(cost_s), true, callback});
}
double round_timer(double delay_s) { return now + max(round(delay_s / MS), 1.0) * MS; }

// A message passes the sender's event loop, both tunnels and the receiver's event loop.
struct Message { Process *sender, *receiver; double delay_s, cost_s; int *unread_count; Callback on_receive, on_arrival; };
Ring<Message> messages;
constexpr double SEND_S = 40 * US, READ_S = 40 * US, PACKET_S = 35 * US;

void deliver_message(Message *message) {
    message->on_arrival();
    bool shares_read = message->unread_count && (*message->unread_count)++;
    call_soon(message->receiver, message->cost_s + (shares_read ? 0 : READ_S), [message] {
        if (message->unread_count) --*message->unread_count;
        message->on_receive();
    });
}

void send_message(Message content) {
    Message *message = messages.allocate_items();
    *message = content;
    continue_callback(message->sender, SEND_S, [message] {
        if (message->sender->machine == message->receiver->machine) return deliver_message(message);
        add_step(message->sender->machine->sender, PACKET_S, [message] {
            schedule_call(now + message->delay_s, [message] {
                add_step(message->receiver->machine->receiver, PACKET_S, [message] { deliver_message(message); });
            });
        });
    });
}
