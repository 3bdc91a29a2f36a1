// The scan threads of scan_pool.c.
#pragma once
#include "searches.h"

void remove_from_queue(ScanTask *task) {
    auto &queue = task->node->scan_queue;
    if (task->next_query < task->call->batch->count) queue.erase(std::find(queue.begin(), queue.end(), task));
    task->next_query = task->call->batch->count;
}

void report_task(ScanTask *task) {
    if (task->is_cancelled) return;
    call_soon(task->node, 50 * US + (task->call->batch->has_identifier ? 300 * US : 0), [task] {
        Process *node = task->node;
        if (task->is_cancelled) return;
        if (task->is_expired) count_event(node->site, SCAN_REFUSALS);
        else node->unit_cost_s *= 1 + 0.1 * (min(task->service_s / task->call->batch->units / node->unit_cost_s, 3.0) - 1);
        task->call->has_failed = task->is_expired, task->call->queue_delay_s = task->queue_delay_s, send_reply(task->call);
    });
}

bool select_scan_step(Thread *thread) {
    Process *node = thread->process;
    while (!thread->task) {
        if (node->scan_queue.empty()) return node->idle_threads.push_back(thread), false;
        ScanTask *task = node->scan_queue[0];
        Batch *batch = task->call->batch;
        if (!task->has_started)
            task->has_started = true, task->queue_delay_s = now - task->submit_time, task->is_expired = task->queue_delay_s > task->max_wait_s;
        node->virtual_time = max(node->virtual_time, task->finish_tag - task->expected_s * (1 - double(task->next_query) / batch->count));
        if (task->is_expired) { remove_from_queue(task), report_task(task); continue; }
        thread->remaining_s = node->scan_s * batch->queries[task->next_query]->search->cost;
        if (task->next_query + 1 == batch->count) remove_from_queue(task);
        else task->next_query++;
        thread->task = task, thread->scan_start = now, task->running_count++, node->running_count++;
        count_event(node->site, SCANNED_QUERIES);
    }
    double cost_s = thread->remaining_s < 0.9 * MS ? thread->remaining_s : 0.6 * MS;
    thread->steps.push_back({float(cost_s), false, [thread, cost_s] {
        ScanTask *task = thread->task;
        task->cpu_s += cost_s;
        if ((thread->remaining_s -= cost_s) > 1e-9) return;
        thread->task = nullptr, task->running_count--, task->node->running_count--, task->service_s += now - thread->scan_start;
        if (!task->running_count && task->next_query == task->call->batch->count) report_task(task);
    }});
    return true;
}

void submit_scan(Call *call) {
    Process *node = call->target->server;
    Batch *batch = call->batch;
    ScanTask *task = task_ring.allocate_items();
    *task = {call, node, 0, node->unit_cost_s * batch->units, now, options.max_wait_fraction * (call->deadline - now)};
    AttemptKind site_kind = call->fanout->parent->kind;
    bool is_hedge = options.hedge_weight && (call->kind == HEDGE || site_kind == HEDGE || site_kind == BACKUP);
    double &previous_tag = node->finish_tags[is_hedge][batch->site];
    task->finish_tag = max(previous_tag, node->virtual_time) + task->expected_s / (is_hedge ? options.hedge_weight : 1);
    if (!options.fair_queueing) task->finish_tag = now;
    auto &queue = node->scan_queue;
    if (queue.empty()) node->backlog_start = now;
    double work_s = 0;
    auto position = queue.begin();
    for (; position != queue.end() && (*position)->finish_tag <= task->finish_tag; position++) work_s += (*position)->expected_s;
    if (now - node->backlog_start >= 0.25 * task->max_wait_s && work_s / node->thread_count > task->max_wait_s) {
        count_event(node->site, SCAN_REFUSALS), call->has_failed = true;
        return call_soon(node, 20 * US, [call] { send_reply(call); });
    }
    queue.insert(position, task), call->task = task;
    previous_tag = task->finish_tag;
    for (int count = min<double>(batch->count, 1 + task->expected_s / (2 * MS)); count-- && !node->idle_threads.empty();)
        wake_thread(node->idle_threads.back()), node->idle_threads.pop_back();
}

void start_scan(Call *call) {
    Process *node = call->target->server;
    if (generator.draw_uniform() < pow(1 - options.stall_fraction, shard_counts[node->site])) return submit_scan(call);
    schedule_call(now + PAUSE_S, [call] {
        if (call->is_open) call_soon(call->target->server, 40 * US, [call] { if (call->is_open) submit_scan(call); });
    });
}

void close_call(Call *call) {
    call->is_open = false;
    if (call->site_search) stop_fanout(call->site_search);
    if (call->task) call->task->is_cancelled = true, remove_from_queue(call->task);
}

bool admit_request(Call *call) {
    Process *node = call->target->server;
    call->receive_time = now;
    if (call->has_unread_cancellation) return call->is_open = false;
    if (++node->loop->turn_request_count <= node->loop->turn_request_limit) return true;
    count_event(node->site, TURN_REFUSALS), call->has_failed = true, send_reply(call);
    return false;
}
