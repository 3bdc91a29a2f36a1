// The topology of benchmarks/layout.py with --max-node-documents 11000000 --max-utilization 0.62, and the load.
#pragma once
#include "gateways.h"

int total_core_count;

Thread *create_thread(Machine *machine, Process *process, ThreadKind kind, double cost_factor, double wake_up_s) {
    return new Thread{machine, process, kind, cost_factor, wake_up_s};
}

Machine *create_machine(int core_count, double steal, uint64_t stream) {
    Machine *machine = new Machine;
    for (int core = 0; core < core_count; core++)
        machine->cores.push_back({Random(stream * 64 + core + 1'000'000), steal, options.steal_ms * MS, 1}), machine->idle_cores.push_back(core);
    for (Thread **thread : {&machine->sender, &machine->receiver})
        *thread = create_thread(machine, nullptr, TUNNEL, options.tunnel_factor, options.tunnel_factor * 70 * US);
    machine->steal = steal, total_core_count += core_count;
    return machine;
}

void sample_lag(Process *process) {
    schedule_call(now + 0.02, [process] {
        call_soon(process, 5 * US, [process, due_time = now] {
            process->lag_s = max(now - due_time - MS, 0.0);
            Thread *loop = process->loop;
            double elapsed_s = now - due_time + 0.02, weight = min(elapsed_s / 0.2, 1.0);
            process->load += weight * ((loop->busy_s - process->sampled_busy_s) / elapsed_s - process->load);
            process->backlog_s = process->lag_s * min(3 * (loop->cpu_s - process->sampled_cpu_s) / elapsed_s, 1.0);
            process->sampled_busy_s = loop->busy_s, process->sampled_cpu_s = loop->cpu_s, sample_lag(process);
        });
    });
}

Process *create_process(Machine *machine, int site, ThreadKind kind, double cost_factor) {
    Process *process = new Process{machine};
    process->loop = create_thread(machine, process, kind, cost_factor, 45 * US);
    process->audit_thread = create_thread(machine, process, kind == NODE_LOOP ? NODE_AUDIT : kind, 1, 35 * US);
    process->site = site, sample_lag(process);
    return process;
}

Route *create_route(vector<Target *> targets, double min_delay_s, int max_hedges, double max_saved_hedges, double hedge_ratio) {
    std::erase_if(targets, [](Target *each) { return !each->server->index && each->server->site < options.killed_site_count; });
    Route *route = new Route{targets, targets[0]->is_local() ? targets[0] : nullptr};
    route->min_delay_s = min_delay_s, route->max_hedges = max_hedges;
    route->hedge_budget = route->failover_budget = {max_saved_hedges, hedge_ratio};
    route->service_time_s = min_delay_s;
    for (Target *target : targets) target->service_time_s = min_delay_s;
    return route;
}

double draw_steal(Random &random) {
    static const double DECILES[] = {0, 0, 0.01, 0.02, 0.02, 0.04, 0.1, 0.15, 0.22, 0.34, 0.59};
    double position = 10 * random.draw_uniform();
    int index = position;
    return min(options.steal_factor * (DECILES[index] + (position - index) * (DECILES[index + 1] - DECILES[index])), options.max_steal);
}

void run_background_work(Process *node, double cost_s, double rate, double tunnel_s) {
    schedule_call(now + generator.draw_exponential(1 / rate), [node, rate, cost = float(cost_s), tunnel = float(tunnel_s)] {
        call_soon(node, cost / node->loop->cost_factor, {}), run_background_work(node, cost, rate, tunnel);
        if (tunnel) add_step(generator.draw_index(2) ? node->machine->sender : node->machine->receiver, tunnel, {});
    });
}

void create_topology(const vector<double> &origin_rates) {
    double weight_sum = 0;
    for (int site = 0; site < SITE_COUNT; site++) weight_sum += pow(15, 1 - site / 39.0);
    for (int site = 0; site < SITE_COUNT; site++) {
        Random random(1000 + site), gateway_random(2000 + site);
        double documents = 400 * pow(15, 1 - site / 39.0) / weight_sum, peak_rate = origin_rates[site] * 3000 / options.rate, steal = 0;
        int set_count = 1;
        while (documents * ceil(8.0 / set_count) / 8 > options.node_documents) set_count++;
        double node_documents = documents * ceil(8.0 / set_count) / 8;
        double busy_cores = 3000 * (0.00055 + 0.00075 * sqrt(node_documents)) + (peak_rate <= 50) * peak_rate * 0.01;
        int core_count = std::clamp(ceil(busy_cores / 3 / 0.62), options.min_cores, options.max_cores);
        shard_counts[site] = 8.0 / set_count;
        auto &nodes = site_nodes[site];
        for (int index = 0, remaining_count = 0; index < 3 * set_count; index++) {
            if (!remaining_count--) steal = draw_steal(random), remaining_count = random.draw_uniform() < options.same_host_share;
            Process *node = create_process(create_machine(core_count, steal, site * 16 + index), site, NODE_LOOP, options.loop_factor);
            node->index = index, node->set = index / 3, node->thread_count = core_count;
            node->pauses = {Random(3000 + site * 16 + index), options.stall_fraction, PAUSE_S, 0};
            node->unit_cost_s = node->scan_s = options.scan_factor * 0.265 * MS * sqrt(documents * ((8 + set_count - 1 - node->set) / set_count) / 8);
            for (int count = 0; count < node->thread_count; count++) node->idle_threads.push_back(create_thread(node->machine, node, SCAN, 1, 40 * US));
            // Heartbeats and periodic tasks, then puts.
            run_background_work(node, 300 * US, 100, 0), run_background_work(node, 1.2 * MS, 0.11 * origin_rates[site] / set_count, 0);
            if (double cost_s = options.backfill_ms * MS; options.backfill_share)
                run_background_work(node, cost_s, options.backfill_share / cost_s, options.backfill_tunnel_factor * cost_s);
            nodes.push_back(node);
        }
        for (Process *node : nodes) {
            for (Process *peer : nodes) node->peers.push_back(peer == node ? new Target{node, node} : new Target{node, peer, LOCAL_DELAY_S, MS});
            for (int offset = 1; offset <= set_count; offset++) {
                auto first = node->peers.begin() + (node->set + offset) % set_count * 3;
                vector<Target *> targets(first, first + 3);
                if (offset == set_count) std::swap(targets[0], targets[node->index % 3]);
                node->routes.push_back(create_route(targets, 3 * MS, options.shard_hedges, options.shard_saved_hedges, options.shard_hedge_ratio));
            }
        }
        for (int index = 0, process_count = ceil(peak_rate / 300); index < 2; index++) {
            int gateway_core_count = max<int>(process_count + 1, options.gateway_cores);
            Machine *machine = peak_rate > 50 || options.separate_gateways
                                   ? create_machine(gateway_core_count, draw_steal(gateway_random), site * 16 + 14 + index)
                                   : nodes[nodes.size() - 2 + index]->machine;
            for (int count = 0; count < process_count; count++)
                site_gateways[site][index].push_back(create_process(machine, site, GATEWAY_THREAD, 1.3 * options.gateway_factor));
        }
    }
    static const double ROUND_TRIPS_S[] = {2 * LOCAL_DELAY_S, 0.005, 0.018, 0.030, 0.030, 0.018, 0.005};
    for (int origin = 0; origin < SITE_COUNT; origin++)
        for (auto &processes : site_gateways[origin])
            for (Process *gateway : processes) {
                for (int site = 0; site < SITE_COUNT; site++) {
                    double round_trip_s = ROUND_TRIPS_S[(origin - site + 42) % 7];
                    vector<Target *> targets;
                    for (Process *node : site_nodes[site])
                        targets.insert(targets.begin() + generator.draw_index(targets.size() + 1), new Target{gateway, node, round_trip_s / 2, round_trip_s + MS});
                    gateway->routes.push_back(create_route(targets, options.site_delay_ms * MS, options.site_hedges, options.site_saved_hedges, options.site_hedge_ratio));
                }
                std::stable_sort(gateway->routes.begin(), gateway->routes.end(), [](Route *a, Route *b) { return a->targets[0]->delay_s > b->targets[0]->delay_s; });
            }
}

vector<Search> searches;

void schedule_search(size_t index) {
    if (index < searches.size())
        schedule_call(searches[index].time, [index] {
            call_soon(searches[index].client->process, 60 * US, [index] { start_search(&searches[index]); }), schedule_search(index + 1);
        });
}

void create_workload(const vector<double> &origin_rates) {
    Random random(1), burst_random(2);
    Machine *machine = create_machine(8, options.driver_steal * (options.steal_factor > 0), 999);
    total_core_count -= 8;
    vector<Client *> clients[SITE_COUNT];
    for (int count = ceil(options.rate / 1000); count--;) {
        Process *process = create_process(machine, 0, DRIVER, 1);
        for (int site = 0; site < SITE_COUNT; site++) {
            Client *client = new Client{process, site};
            // The state after a long run: a full window of latencies, and the hedges that those searches have saved.
            for (int index = 0; index < 100; index++) client->latencies_s.push_back(random.draw_lognormal(0.05 + options.rate * 8e-6, 0.25));
            client->tokens = 10 * options.client_saved_hedges, client->preferred = random.draw_index(2);
            if (!options.client_hedges) client->preferred = 0;
            clients[site].push_back(client);
        }
    }
    for (double slot_time = START_TIME; slot_time < window_end; slot_time += 0.1) {
        double rate = options.rate * (burst_random.draw_uniform() < 0.05 ? options.burst_factor : 1) / (1 + 0.05 * (options.burst_factor - 1));
        for (double time = slot_time; (time += random.draw_exponential(1 / rate)) < slot_time + 0.1;) {
            int site = 0;
            for (double value = random.draw_uniform() * options.rate; site < SITE_COUNT - 1 && (value -= origin_rates[site]) > 0;) site++;
            double kind = random.draw_uniform(), cost = random.draw_lognormal(0.8, 0.4) * (kind < 0.1 ? 1.8 : kind < 0.12 ? 3 : 1);
            if (random.draw_uniform() < options.expensive_share) cost = 10;
            searches.push_back({clients[site][random.draw_index(clients[site].size())], time, cost, INFINITY, kind < 0.1, kind >= 0.1 && kind < 0.12});
        }
    }
    schedule_search(0);
}
