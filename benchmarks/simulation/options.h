// The options, and the random numbers that their seed selects.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <numeric>
#include <random>
#include <string>
#include <vector>
using std::max, std::min, std::vector;

#define OPTIONS(X)                                                                                              \
    /* The workload and the machines. */                                                                        \
    X(rate, 3000) X(duration, 20) X(warm_up, 3) X(seed, 1) X(burst_factor, 2) X(stall_fraction, 0.01)           \
    X(steal_factor, 0.76) X(max_steal, 1) X(same_host_share, 0.25) X(steal_ms, 2) X(driver_steal, 0.02)         \
    X(expensive_share, 0) X(fsync_ms, 0.2) X(has_gil, 1)                                                        \
    /* The first node of this many of the largest sites is dead. */                                             \
    X(killed_site_count, 0)                                                                                     \
    /* Factors of the CPU costs, which were fitted to the vCPUs that release 0.2.0 used. */                     \
    X(scan_factor, 1) X(loop_factor, 1) X(gateway_factor, 1) X(tunnel_factor, 1)                                \
    /* A backfill: its share of each node's event loop, and the length of one callback. */                      \
    X(backfill_share, 0) X(backfill_ms, 1.6) X(backfill_tunnel_factor, 0.5)                                     \
    /* The layout. */                                                                                           \
    X(min_cores, 0) X(max_cores, 99) X(separate_gateways, 0) X(gateway_cores, 0) X(node_documents, 11)          \
    /* The product's rules. __main__.py has the values of release 0.2.0. */                                     \
    X(client_hedges, 1) X(client_saved_hedges, 100) X(client_min_delay_ms, 25) X(client_quantile_factor, 2)     \
    X(client_shares_hedges, 1) X(client_overhead_fraction, 1 / 3.0)                                             \
    X(interval_ms, 13) X(sustained_interval_ms, 28) X(interval_follows_backlog, 1) X(max_batch_queries, 128)    \
    X(site_hedges, 2) X(site_saved_hedges, 128) X(site_hedge_ratio, 0.25) X(site_delay_ms, 6)                   \
    X(shard_hedges, 2) X(shard_saved_hedges, 128) X(shard_hedge_ratio, 0.25) X(fair_queueing, 1)                \
    X(hedge_factor, 2) X(backlog_reply_count, 2) X(has_failover_budget, 1)                                      \
    X(turn_limit, 128) X(backlog_turn_limit, 512) X(max_wait_fraction, 0.25)                                    \
    /* hedge_weight=0: a hedge is queued like a first attempt. */                                               \
    X(hedge_weight, 1 / 64.0) X(records_stalls, 1)                                                              \
    /* backups=2: only at the farthest sites. */                                                                \
    X(backups, 1) X(node_audit_wait, 1) X(gateway_audit_wait, 1)                                                \
    /* Rejected rules, whose figures are in journal/bounded-amplification.md. */                                \
    X(early_backup_load, 0) X(counts_round_trip_excess, 0) X(skips_backups_in_backlog, 0)

struct Options {
#define DECLARE(name, value) double name = value;
    OPTIONS(DECLARE)
} options;

constexpr double US = 1e-6, MS = 1e-3, START_TIME = 10, PAUSE_S = 0.2, TIME_SLICE_S = 1.5 * MS;
constexpr int SITE_COUNT = 40;
double now = START_TIME, window_start, window_end;

struct Random {
    uint64_t state;
    Random(uint64_t stream = 0) : state(uint64_t(options.seed) * 0x2545F4914F6CDD1D + stream * 0xD1342543DE82EF95) {}
    double draw_uniform() {
        uint64_t value = state += 0x9E3779B97F4A7C15;
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9, value = (value ^ value >> 27) * 0x94D049BB133111EB;
        return (((value ^ value >> 31) >> 11) + 0.5) / 9007199254740992.0;
    }
    double draw_exponential(double mean) { return -mean * log(draw_uniform()); }
    double draw_lognormal(double median, double sigma) {
        return median * exp(sigma * sqrt(-2 * log(draw_uniform())) * cos(2 * M_PI * draw_uniform()));
    }
    int draw_index(int count) { return int(draw_uniform() * count); }
} generator;
