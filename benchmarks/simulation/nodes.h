// A node's search service, and its tied backups.
#pragma once
#include "fanout.h"

void search_site(Call *call) {
    continue_callback(call->target->server, 90 * US, [call] {
        Process *node = call->target->server;
        if (!call->is_open) return;
        double deadline = now + 0.9 * (call->deadline - now);
        start_fanout(call->site_search = create_fanout(node, call->batch, call, deadline, compute_relative_cost(node, call->batch->units, 1)));
    });
}

void hold_backup(Call *call, double delay_s) {
    Process *node = call->target->server;
    schedule_call(round_timer(delay_s), [call, delay_s, count = node->cancellation_counts[call->partner->target->server->index]] {
        if (!call->is_open) return;
        call_soon(call->target->server, 10 * US, [call, delay_s, count] {
            Process *node = call->target->server;
            int partner = call->partner->target->server->index;
            if (!call->is_open || now > call->deadline) return;
            if (node->cancellation_counts[partner] > count && node->running_count == node->thread_count) return hold_backup(call, 2 * delay_s);
            count_event(node->site, BACKUPS_RUN);
            search_site(call);
        });
    });
}

void receive_site_request(Call *call) {
    Process *node = call->target->server;
    if (call->kind != BACKUP) return search_site(call);
    if (call->is_tie_cancelled) return close_call(call);
    if (node->load < options.early_backup_load && !node->running_count)
        return count_event(node->site, BACKUPS_RUN), search_site(call);
    double relative_cost = compute_relative_cost(node, call->batch->units, 1), delay_s = 0;
    for (Route *route : node->routes) delay_s = max(delay_s, route->compute_hedge_delay(relative_cost) + route->measure_round_trip());
    delay_s += node->typical_write_s + (call->is_urgent ? node->typical_write_s : max(5 * MS, node->typical_write_s));
    node->loop->extra_cost_s += 30 * US * options.loop_factor;
    hold_backup(call, delay_s + node->peers[call->partner->target->server->index]->round_trip_s);
}
