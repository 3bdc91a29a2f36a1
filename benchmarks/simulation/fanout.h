// The fan-out of a gateway to the sites, or of a node to the replica sets.
#pragma once
#include "scan_pool.h"

void cancel_attempt(Call *call) {
    Target *target = call->target;
    call->is_awaited = false;
    if (target->is_local()) return close_call(call);
    send_message({target->owner, target->server, target->delay_s, 20 * US, &target->unread_request_count,
                  [call] { close_call(call); }, [call] { call->has_unread_cancellation = true; }});
}

Call *create_call(Fanout *fanout, Subrequest *subrequest, int index, AttemptKind kind) {
    Call *call = call_ring.allocate_items();
    *call = {fanout, subrequest, subrequest->route->targets[index], fanout->batch};
    call->send_time = now, call->kind = kind, call->target_index = index, call->is_awaited = call->is_open = true;
    call->deadline = fanout->deadline + call->target->delay_s;
    return call;
}

void send_request(Call *call) {
    Target *target = call->target;
    Fanout *fanout = call->fanout;
    if (target->is_local()) return fanout->own_call = call, start_scan(call);
    if (fanout->parent) {
        fanout->process->loop->extra_cost_s += 50 * US * options.loop_factor;
        return send_message({target->owner, target->server, target->delay_s, 20 * US, &target->unread_request_count, [call] {
            if (admit_request(call)) continue_callback(call->target->server, 60 * US, [call] { start_scan(call); });
        }});
    }
    double round_trip_s = call->kind > BACKUP ? 1 : call->subrequest->route->measure_round_trip();
    call->is_urgent = round_trip_s > fanout->urgent_round_trip_s &&
                      min(round_trip_s, fanout->urgent_round_trip_s + 10 * MS) > call->subrequest->route->service_time_s;
    send_message({target->owner, target->server, target->delay_s, 25 * US, &target->unread_request_count,
                  [call] { if (admit_request(call)) receive_site_request(call); }});
}

void add_attempt(Fanout *fanout, Subrequest *subrequest, int index, AttemptKind kind) {
    Route *route = subrequest->route;
    Call *call = subrequest->open[subrequest->open_count++] = create_call(fanout, subrequest, index, kind);
    Target *target = call->target;
    subrequest->attempt_count++, subrequest->tried_mask |= 1u << index;
    double delay_s = route->compute_hedge_delay(fanout->relative_cost), round_trip_s = target->round_trip_s;
    subrequest->due_time = now + delay_s + (subrequest->hedge_count ? min(round_trip_s, delay_s) : round_trip_s);
    target->record_request();
    if (kind == FIRST) subrequest->first_due_time = subrequest->due_time, subrequest->first_round_trip_s = round_trip_s;
    send_request(call);
    if (target->is_local() && !call->task && !call->has_failed) subrequest->due_time = now + MS;
    if (kind == FIRST && !fanout->parent && options.backups && round_trip_s > fanout->backup_round_trip_s) {
        int backup_index = route->select_index(1u << index);
        if (route->targets[backup_index]->service_time_s >= round_trip_s) return;
        if (options.skips_backups_in_backlog && route->estimate_backlog(now) >= round_trip_s) return;
        call->partner = subrequest->backup = create_call(fanout, subrequest, backup_index, BACKUP);
        call->partner->partner = call, send_request(call->partner);
    }
}

bool has_untried_target(Subrequest *subrequest) {
    return __builtin_popcount(subrequest->tried_mask) < min<int>(subrequest->route->targets.size(), 5);
}

void add_next_attempt(Fanout *fanout, Subrequest *subrequest, AttemptKind kind) {
    if (!has_untried_target(subrequest)) return;
    Route *route = subrequest->route;
    int index = subrequest->backup ? route->select_index(subrequest->tried_mask | 1u << subrequest->backup->target_index) : -1;
    if (index < 0) index = route->select_index(subrequest->tried_mask);
    count_event(route->targets[0]->server->site, kind == FAILOVER ? FAILOVERS : fanout->parent ? SHARD_HEDGES : SITE_HEDGES);
    add_attempt(fanout, subrequest, index, kind);
}

void end_subrequest(Fanout *fanout, Subrequest *subrequest) {
    subrequest->end_time = now, fanout->pending_count--;
    while (subrequest->open_count) cancel_attempt(subrequest->open[--subrequest->open_count]);
    if (subrequest->backup) subrequest->backup->is_awaited = false;
}

void stop_fanout(Fanout *fanout) {
    fanout->is_finished = true;
    for (Subrequest *each = fanout->subrequests; each < fanout->subrequests + fanout->count; each++)
        if (!each->end_time) each->has_failed = true, end_subrequest(fanout, each);
}

void cancel_backup(Call *call) {
    if (call->kind != FIRST || !call->partner) return;
    Target *peer = call->target->server->peers[call->partner->target->server->index];
    send_message({peer->owner, peer->server, peer->delay_s, 15 * US, &peer->unread_request_count, [peer, backup = call->partner] {
        peer->server->cancellation_counts[peer->owner->index]++;
        backup->is_tie_cancelled = true;
        if (backup->receive_time) close_call(backup);
    }});
}

void finish_fanout(Fanout *fanout) {
    stop_fanout(fanout);
    Call *call = fanout->parent;
    if (!call) return finish_batch(fanout);
    for (Subrequest *each = fanout->subrequests; each < fanout->subrequests + fanout->count; each++)
        call->has_failed |= each->has_failed, call->queue_delay_s = max(call->queue_delay_s, each->queue_delay_s);
    Callback send_site_reply = [call] {
        if (!call->is_open) return;
        call->target->server->loop->extra_cost_s += 30 * US * options.loop_factor;
        Process *node = call->target->server;
        call->lag_s = options.interval_follows_backlog ? node->backlog_s : node->lag_s;
        call->queue_delay_s += node->lag_s, send_reply(call);
        if (!call->has_failed) cancel_backup(call);
    };
    bool is_foreign = call->batch->site != fanout->process->site;
    if (is_foreign) call_after_flush(fanout->process, options.node_audit_wait && (call->is_urgent || call->kind == BACKUP),
                                     options.node_audit_wait ? send_site_reply : Callback());
    if (!is_foreign || !options.node_audit_wait) send_site_reply();
}

void handle_result(Call *call) {
    Fanout *fanout = call->fanout;
    Subrequest *subrequest = call->subrequest;
    Route *route = subrequest->route;
    auto measure_service_time = [fanout](Call *each) { return max(now - each->send_time - each->target->round_trip_s, 0.0) / fanout->relative_cost; };
    call->is_awaited = false;
    if (call->kind == BACKUP) subrequest->backup = nullptr, subrequest->attempt_count++;
    else subrequest->open_count = std::remove(subrequest->open, subrequest->open + subrequest->open_count, call) - subrequest->open;
    if (call->has_failed) {
        if (call->kind == BACKUP) return;
        if (route->spend_failover_token()) add_next_attempt(fanout, subrequest, FAILOVER);
        if (subrequest->open_count) return;
        subrequest->has_failed = true;
    } else {
        if (call->kind != BACKUP) route->record_reply(call->target, measure_service_time(call));
        for (int index = 0; index < subrequest->open_count; index++)
            if (Call *loser = subrequest->open[index]; measure_service_time(loser) > loser->target->service_time_s)
                route->record_target_time(loser->target, measure_service_time(loser));
        subrequest->queue_delay_s = call->queue_delay_s, subrequest->lag_s = call->lag_s;
    }
    end_subrequest(fanout, subrequest);
    if (!fanout->pending_count || (fanout->parent && subrequest->has_failed)) finish_fanout(fanout);
}

double compute_useful_hedge_time(Fanout *fanout, Subrequest *subrequest) {
    Route *route = subrequest->route;
    Call *first = subrequest->open[0], *last = subrequest->open[subrequest->open_count - 1];
    double other_time_s = INFINITY;
    for (size_t index = 0; index < route->targets.size(); index++)
        if (!(subrequest->tried_mask >> index & 1)) other_time_s = min(other_time_s, route->targets[index]->service_time_s);
    other_time_s = max(other_time_s, route->estimate_backlog(first->send_time));
    double time = first->send_time + first->target->round_trip_s + options.hedge_factor * other_time_s * fanout->relative_cost;
    if (!fanout->parent) {
        double earliest_time = fanout->start_time + subrequest->first_round_trip_s;
        time = max(time, earliest_time + 2 * fanout->median_lateness * (subrequest->first_due_time - earliest_time));
        for (int index = 0; index < subrequest->open_count; index++)
            if (Call *call = subrequest->open[index]; call->progress_time)
                time = max(time, call->progress_time + min(call->progress_time - call->send_time - call->target->round_trip_s, 0.02) + 12 * MS);
        return time;
    }
    ScanTask *task = fanout->own_call ? fanout->own_call->task : nullptr;
    if (!task) return last->target->is_local() ? last->send_time + MS : time;
    bool is_waiting = !task->has_started && task->node->running_count == task->node->thread_count;
    double due_time = last->send_time + MS + last->target->round_trip_s + 2 * (task->cpu_s + (is_waiting ? now - task->submit_time : task->queue_delay_s));
    if (Call *parent = fanout->parent; task->cpu_s > 3 * MS && due_time > now) {
        send_message({fanout->process, parent->target->owner, parent->target->delay_s, 10 * US, &parent->target->unread_reply_count,
                      [parent] { parent->progress_time = parent->target->last_receive_time = now; }});
        cancel_backup(parent);
    }
    return max(time, due_time);
}

void send_hedges(Fanout *fanout) {
    Subrequest *begin = fanout->subrequests, *end = begin + fanout->count;
    if (!fanout->parent) {
        double values[SITE_COUNT];
        int count = 0, tracked_count = 0;
        for (Subrequest *each = begin; each < end; each++) {
            double earliest_time = fanout->start_time + each->first_round_trip_s, end_time = each->end_time ? each->end_time : now;
            tracked_count += each->first_due_time <= end_time;
            if (each->end_time || each->first_due_time <= now) values[count++] = (end_time - earliest_time) / (each->first_due_time - earliest_time);
        }
        std::nth_element(values, values + max(count - 1, 0) / 2, values + count);
        fanout->median_lateness = tracked_count > 1 && count >= 3 ? values[(count - 1) / 2] : 0;
    }
    for (Subrequest *each = begin; each < end; each++) {
        if (each->end_time || each->due_time > now + 0.5 * MS) continue;
        each->due_time = now + 0.02;
        bool has_target = has_untried_target(each), may_hedge = has_target && each->hedge_count < each->route->max_hedges;
        if (double useful_time; may_hedge && (useful_time = compute_useful_hedge_time(fanout, each)) > now + 0.5 * MS) {
            each->due_time = min(each->due_time, useful_time), may_hedge = false;
            if (now - each->open[0]->send_time < 0.1) continue;
        }
        if (Call *first = each->open[0]; options.records_stalls && each->open_count > 1)
            each->route->record_stall((now - first->send_time - first->target->round_trip_s) / fanout->relative_cost, each->open[1]->send_time);
        bool is_stalled = each->was_late, is_silent = true;
        each->was_late = true;
        for (int index = 0; index < each->open_count; index++) is_silent &= each->open[index]->target->measure_overdue_time() >= 0.3;
        if (may_hedge && each->route->hedge_budget.spend_token(each->route->request_count, is_stalled)) each->hedge_count++, add_next_attempt(fanout, each, HEDGE);
        else if (has_target && is_silent) add_next_attempt(fanout, each, FAILOVER);
        else for (int index = 0; index < each->open_count; index++) each->open[index]->target->record_request(), each->open[index]->target->send_ping();
    }
}

void schedule_timer(Fanout *fanout);

void start_timer(Fanout *fanout, double delay_s, bool checks_lateness) {
    schedule_call(round_timer(delay_s), [fanout, checks_lateness] {
        if (fanout->is_finished) return;
        call_soon(fanout->process, 5 * US, [fanout, due_time = checks_lateness ? now : INFINITY] {
            if (fanout->is_finished) return;
            fanout->process->loop->extra_cost_s += 40 * US * fanout->process->loop->cost_factor;
            if (now - due_time > 3 * MS) start_timer(fanout, MS, false);
            else if (now >= fanout->deadline) finish_fanout(fanout);
            else send_hedges(fanout), schedule_timer(fanout);
        });
    });
}

void schedule_timer(Fanout *fanout) {
    double due_time = fanout->deadline;
    for (Subrequest *each = fanout->subrequests; each < fanout->subrequests + fanout->count; each++)
        if (!each->end_time) due_time = min(due_time, each->due_time);
    start_timer(fanout, due_time - now, true);
}

double compute_relative_cost(Process *process, double size, double exponent) {
    process->typical_size += process->typical_size ? 0.05 * (size - process->typical_size) : size;
    return pow(max(size / process->typical_size, 1.0), exponent);
}

Fanout *create_fanout(Process *process, Batch *batch, Call *parent, double deadline, double relative_cost) {
    Fanout *fanout = fanout_ring.allocate_items();
    int count = process->routes.size();
    *fanout = {process, batch, subrequest_ring.allocate_items(count), parent, nullptr, count, count, relative_cost, now, deadline};
    return fanout;
}

void start_fanout(Fanout *fanout) {
    for (int index = 0; index < fanout->count; index++) {
        Subrequest *subrequest = fanout->subrequests + index;
        Route *route = subrequest->route = fanout->process->routes[index];
        route->request_count++, add_attempt(fanout, subrequest, route->select_index(), FIRST);
    }
    schedule_timer(fanout);
}
