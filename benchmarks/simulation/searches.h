// The state of searches, calls and scans, and their counters.
#pragma once
#include "routing.h"

struct Client; struct Fanout; struct Subrequest;

struct Search {
    Client *client; double time, cost, latency_s = INFINITY; bool is_long, has_identifier, has_result = false;
    int first_gateway = 0, last_site = 0, attempt_count = 0;
    float http_s = 0, batching_s = 0, site_times_s[3] = {}, queue_delay_s = 0;
    bool is_hedged = false, is_partial = false;
};
struct Query { Search *search; Process *gateway; int gateway_index; double send_time, arrival_time, end_time; struct Batch *batch; };
struct Batch {
    Query *queries[128]; int count, site, hit_count; double units, dispatch_time; bool has_identifier, is_partial;
    float site_times_s[3], queue_delay_s; int last_site, attempt_count;
};
enum AttemptKind { FIRST, BACKUP, HEDGE, FAILOVER };

struct Call {
    Fanout *fanout; Subrequest *subrequest; Target *target; Batch *batch;
    Call *partner; Fanout *site_search; ScanTask *task;
    double send_time, receive_time, deadline, progress_time, clock, queue_delay_s, lag_s;
    AttemptKind kind;
    int target_index;
    bool is_awaited, is_open, has_unread_cancellation, is_urgent, has_failed, is_tie_cancelled;
};

struct Subrequest {
    Route *route; Call *open[6], *backup;
    double due_time, first_due_time, first_round_trip_s, end_time, queue_delay_s, lag_s;
    int open_count, attempt_count, hedge_count; unsigned tried_mask; bool was_late, has_failed;
};

struct Fanout {
    Process *process; Batch *batch; Subrequest *subrequests; Call *parent, *own_call;
    int count, pending_count; double relative_cost, start_time, deadline, median_lateness, backup_round_trip_s, urgent_round_trip_s;
    bool is_finished;
};

struct ScanTask {
    Call *call; Process *node;
    double finish_tag, expected_s, submit_time, max_wait_s, queue_delay_s, service_s, cpu_s;
    int next_query, running_count; bool has_started, is_expired, is_cancelled;
};

Ring<Query> query_ring; Ring<Batch> batch_ring; Ring<Call> call_ring; Ring<Subrequest> subrequest_ring;
Ring<Fanout> fanout_ring; Ring<ScanTask> task_ring;
vector<Process *> site_nodes[SITE_COUNT], site_gateways[SITE_COUNT][2];
double shard_counts[SITE_COUNT];

enum Counter { SEARCHES, CLIENT_HEDGES, EXCHANGES, SITE_HEDGES, BACKUPS_RUN, FAILOVERS, SHARD_HEDGES, SCANNED_QUERIES, TURN_REFUSALS, SCAN_REFUSALS, COUNTER_COUNT };
// By site and by interval of 100 ms.
vector<long> counters[SITE_COUNT][COUNTER_COUNT];
void count_event(int site, Counter counter) { counters[site][counter][size_t((now - START_TIME) * 10)]++; }

void handle_result(Call *call);
void stop_fanout(Fanout *fanout);
void receive_site_request(Call *call);
void finish_batch(Fanout *fanout);

void send_reply(Call *call) {
    if (!call->is_open) return;
    call->is_open = false;
    Target *target = call->target;
    if (target->is_local()) return call->is_awaited ? handle_result(call) : void();
    call->clock = call->send_time + now - call->receive_time;
    send_message({target->server, target->owner, target->delay_s, 30 * US, &target->unread_reply_count, [call] {
        Target *target = call->target;
        target->last_receive_time = now;
        if (call->is_awaited) target->record_round_trip(now - call->clock), handle_result(call);
    }});
}
