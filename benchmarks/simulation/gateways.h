// The rules of gateway/search/batching.py and client/hedging.py.
#pragma once
#include "nodes.h"

struct Client {
    Process *process; int site, preferred = 0, tokens = 100;
    bool is_silent[2] = {}, is_replaced[2] = {};
    double median_s = INFINITY, next_hedge_time = 0;
    std::deque<double> latencies_s, overheads_s;
    void leave_gateway(int index) { if (index == preferred && !is_silent[1 - index]) preferred = 1 - index; }
    void record_overhead(int index, double overhead_s) {
        overheads_s.push_back(overhead_s);
        if (overheads_s.size() > 100) overheads_s.pop_front();
        double excess_s = overhead_s - *std::min_element(overheads_s.begin(), overheads_s.end());
        if (excess_s > max(options.client_overhead_fraction * median_s, 12.5 * MS)) leave_gateway(index);
    }
};
constexpr double LOCAL_DELAY_S = 0.15 * MS;

void receive_response(Query *query) {
    Search *search = query->search;
    Client *client = search->client;
    Batch *batch = query->batch;
    int index = query->gateway_index;
    if (search->has_result) return;
    search->has_result = true, search->is_partial = batch->is_partial, search->latency_s = now - search->time;
    search->http_s = now - query->send_time - (query->end_time - query->arrival_time);
    search->batching_s = batch->dispatch_time - query->arrival_time, search->queue_delay_s = batch->queue_delay_s;
    search->last_site = batch->last_site, search->attempt_count = batch->attempt_count;
    std::copy_n(batch->site_times_s, 3, search->site_times_s);
    client->is_silent[index] = client->is_replaced[index] = false;
    if (index == search->first_gateway) client->record_overhead(index, search->http_s);
    else client->is_silent[1 - index] = client->is_replaced[1 - index] = true, client->preferred = index;
    client->latencies_s.push_back(search->latency_s), client->tokens = min<int>(client->tokens + 1, 10 * options.client_saved_hedges);
    if (client->latencies_s.size() > 100) client->latencies_s.pop_front();
}

void finish_batch(Fanout *fanout) {
    Batch *batch = fanout->batch;
    Process *gateway = fanout->process;
    vector<double> times_s, lags_s;
    Subrequest *last = fanout->subrequests;
    for (Subrequest *each = fanout->subrequests; each < fanout->subrequests + fanout->count; each++) {
        times_s.push_back(each->end_time - fanout->start_time), lags_s.push_back(each->lag_s), batch->is_partial |= each->has_failed;
        if (each->end_time > last->end_time) last = each;
    }
    std::sort(times_s.begin(), times_s.end()), std::sort(lags_s.begin(), lags_s.end());
    batch->site_times_s[0] = times_s[19], batch->site_times_s[1] = times_s[35], batch->site_times_s[2] = times_s[39];
    batch->last_site = last->route->targets[0]->server->site, batch->attempt_count = last->attempt_count, batch->queue_delay_s = last->queue_delay_s;
    if (options.interval_follows_backlog) {
        double sample_s = min(gateway->backlog_s + lags_s[39], 8 * MS), weight = min((now - gateway->sample_time) / 0.2, 0.5);
        gateway->queue_delay_s += weight * (sample_s - gateway->queue_delay_s), gateway->sample_time = now;
    } else {
        double sample_s = min(gateway->lag_s + lags_s[35], 4 * gateway->queue_delay_s + 4 * MS);
        gateway->queue_delay_s += 0.05 * (sample_s - gateway->queue_delay_s);
    }
    call_soon(gateway, (300 + 250 * batch->count) * US, [batch, gateway] {
        for (int index = 0; index < batch->count; index++) batch->queries[index]->end_time = now;
        Callback send_responses = [batch, gateway] {
            call_soon(gateway, 50 * US, [batch, gateway] {
                for (int index = 0; index < batch->count; index++)
                    continue_callback(gateway, 100 * US, [query = batch->queries[index]] {
                        send_message({query->gateway, query->search->client->process, LOCAL_DELAY_S, 60 * US, nullptr, [query] { receive_response(query); }});
                    });
            });
        };
        call_after_flush(gateway, true, options.gateway_audit_wait ? send_responses : Callback());
        if (!options.gateway_audit_wait) send_responses();
    });
}

void flush_queries(Process *gateway) {
    gateway->is_flush_scheduled = false, gateway->last_flush_time = now;
    gateway->sustained_time = max(gateway->sustained_time, now) + options.sustained_interval_ms * MS;
    for (size_t position = 0; position < gateway->queries.size();) {
        Batch *batch = batch_ring.allocate_items();
        batch->site = gateway->site, batch->dispatch_time = now;
        for (; position < gateway->queries.size() && batch->count < options.max_batch_queries; position++) {
            Query *query = batch->queries[batch->count++] = gateway->queries[position];
            query->batch = batch, batch->hit_count += query->search->is_long ? 100 : 10, batch->units += query->search->is_long ? 2 : 1;
            batch->has_identifier |= query->search->has_identifier;
        }
        call_soon(gateway, (400 + 80 * batch->count) * US, [gateway, batch] {
            Fanout *fanout = create_fanout(gateway, batch, nullptr, batch->queries[0]->arrival_time + 0.95, compute_relative_cost(gateway, batch->hit_count, 0.5));
            double round_trip_s = 0;
            for (Route *route : gateway->routes)
                round_trip_s = max(round_trip_s, route->measure_round_trip()), count_event(route->targets[0]->server->site, EXCHANGES);
            fanout->backup_round_trip_s = options.backups == 2 ? round_trip_s - 10 * MS : round_trip_s / 2;
            fanout->urgent_round_trip_s = round_trip_s - 10 * MS, start_fanout(fanout);
        });
    }
    gateway->queries.clear();
}

void send_query(Search *search, int gateway_index) {
    auto &processes = site_gateways[search->client->site][gateway_index];
    Query *query = query_ring.allocate_items();
    *query = {search, processes[generator.draw_index(processes.size())], gateway_index, now};
    send_message({search->client->process, query->gateway, LOCAL_DELAY_S, 100 * US, nullptr, [query] {
        call_soon(query->gateway, 200 * US, [query] {
            Process *gateway = query->gateway;
            query->arrival_time = now, gateway->queries.push_back(query);
            if (gateway->is_flush_scheduled) return;
            gateway->is_flush_scheduled = true;
            double interval_s = max(options.interval_ms * MS, (options.interval_follows_backlog ? 5 : 3) * gateway->queue_delay_s);
            double burst_end_time = gateway->sustained_time - 2 * options.sustained_interval_ms * MS;
            double delay_s = min(max(gateway->last_flush_time + interval_s, burst_end_time) - now, 0.0475);
            schedule_call(delay_s > 0 ? round_timer(delay_s) : now, [gateway] { call_soon(gateway, 30 * US, [gateway] { flush_queries(gateway); }); });
        });
    }});
}

void schedule_client_hedge(Search *search, double delay_s) {
    schedule_call(now + delay_s, [search, delay_s] {
        if (search->has_result) return;
        call_soon(search->client->process, 20 * US, [search, delay_s] {
            Client *client = search->client;
            int index = search->first_gateway;
            if (search->has_result) return;
            client->is_silent[index] = true, client->leave_gateway(index);
            bool is_undecided = options.client_shares_hedges && now < client->next_hedge_time && !client->is_replaced[index];
            if (is_undecided || client->tokens < 10)
                return options.client_shares_hedges ? schedule_client_hedge(search, delay_s) : void();
            client->tokens -= 10, client->next_hedge_time = now + delay_s, search->is_hedged = true;
            count_event(0, CLIENT_HEDGES), send_query(search, 1 - index);
        });
    });
}

void start_search(Search *search) {
    Client *client = search->client;
    count_event(0, SEARCHES), send_query(search, search->first_gateway = client->preferred);
    if (!options.client_hedges) return;
    vector<double> latencies_s(client->latencies_s.begin(), client->latencies_s.end());
    std::sort(latencies_s.begin(), latencies_s.end());
    client->median_s = latencies_s[latencies_s.size() / 2];
    double quantile_s = options.client_quantile_factor * latencies_s[size_t(0.95 * (latencies_s.size() - 1))];
    schedule_client_hedge(search, max({1.5 * client->median_s, quantile_s, options.client_min_delay_ms * MS}));
}
