// The rules of fanout/routing.py.
#pragma once
#include "audit.h"

struct Target {
    Process *owner, *server;
    double delay_s = 0, round_trip_s = 0, last_receive_time = 0, wait_start_time = 0, service_time_s = 0;
    int unread_request_count = 0, unread_reply_count = 0;
    bool has_ping = false;
    bool is_local() const { return owner == server; }
    void record_request() { if (wait_start_time <= last_receive_time) wait_start_time = now; }
    double measure_overdue_time() const {
        return is_local() || wait_start_time <= last_receive_time ? 0 : now - wait_start_time - round_trip_s;
    }
    void record_round_trip(double sample_s) {
        double excess_s = sample_s - round_trip_s;
        round_trip_s += excess_s < 0 ? 0.5 * excess_s : 0.05 * min(excess_s, 0.02);
    }
    void send_ping() {
        if (is_local() || has_ping) return;
        has_ping = true;
        send_message({owner, server, delay_s, 15 * US, &unread_request_count, [this, send_time = now] {
            send_message({server, owner, delay_s, 15 * US, &unread_reply_count, [this, send_time] {
                has_ping = false, last_receive_time = now, record_round_trip(now - send_time);
            }});
        }});
    }
};

struct AttemptBudget {
    double capacity, ratio, token_count = capacity;
    long credited_count = 0;
    bool spend_token(long request_count, bool may_use_reserve) {
        token_count = min(token_count + ratio * (request_count - credited_count), capacity), credited_count = request_count;
        if (token_count < 1 + (may_use_reserve ? 0 : floor(capacity / 2))) return false;
        return token_count -= 1, true;
    }
};

struct Route {
    vector<Target *> targets;
    Target *preferred = nullptr;
    long request_count = 0;
    double service_time_s = 0, min_delay_s, latest_times_s[2] = {}, latest_reply_time = 0, last_success_time = 0;
    AttemptBudget hedge_budget, failover_budget;
    int max_hedges;
    double compute_hedge_delay(double relative_cost = 1) const {
        return min_delay_s + options.hedge_factor * service_time_s * relative_cost;
    }
    double estimate_backlog(double send_time) const {
        if (!options.backlog_reply_count || send_time - latest_reply_time > 0.3) return 0;
        return min(latest_times_s[0], latest_times_s[options.backlog_reply_count > 1]);
    }
    double measure_round_trip() const {
        double round_trip_s = INFINITY;
        for (Target *target : targets) round_trip_s = min(round_trip_s, target->round_trip_s);
        return round_trip_s;
    }
    // `excluded` is a bit mask of indexes. The preferred target has index 0.
    int select_index(unsigned excluded = 0) {
        double slow_delay_s = 1.25 * service_time_s + MS, best_latency_s = INFINITY;
        double min_round_trip_s = options.counts_round_trip_excess && !preferred ? measure_round_trip() : 0;
        int first = preferred != nullptr, count = targets.size() - first, order = request_count % (2 * count), best = -1;
        for (int position = -first; position < count; position++) {
            int index = position < 0 ? 0 : first + (order + (order < count ? position : count - position)) % count;
            if (excluded >> index & 1) continue;
            Target *target = targets[index];
            double delay_s = max(target->service_time_s, target->measure_overdue_time());
            if (delay_s + target->round_trip_s < best_latency_s) best = index, best_latency_s = delay_s + target->round_trip_s;
            // The excess of a node's round trip includes its event loop's queue.
            if (min_round_trip_s) delay_s += target->round_trip_s - min_round_trip_s;
            if (delay_s < slow_delay_s || (target == preferred && delay_s < compute_hedge_delay())) break;
            target->service_time_s *= 0.99;
            if (min_round_trip_s) target->round_trip_s -= 0.01 * (target->round_trip_s - min_round_trip_s);
            if (target->measure_overdue_time() > 0) target->send_ping();
        }
        return best;
    }
    void record_target_time(Target *target, double sample_s) {
        sample_s = min(sample_s, 4 * (max(service_time_s, target->service_time_s) + min_delay_s));
        target->service_time_s += 0.1 * (sample_s - target->service_time_s);
    }
    void record_stall(double wait_s, double hedge_time) {
        if (last_success_time < hedge_time) latest_times_s[0] = latest_times_s[1] = max(wait_s, estimate_backlog(now)), latest_reply_time = now;
    }
    void record_reply(Target *target, double sample_s) {
        latest_times_s[1] = latest_times_s[0], latest_times_s[0] = sample_s, latest_reply_time = last_success_time = now;
        record_target_time(target, sample_s);
        service_time_s += 0.05 * (min(sample_s, 2 * service_time_s + min_delay_s) - service_time_s);
    }
    bool spend_failover_token() {
        return (options.has_failover_budget ? failover_budget : hedge_budget).spend_token(request_count, options.has_failover_budget);
    }
};
