// Simulates the `consortium` profile once. Arguments are NAME=VALUE, with the names of options.h.
#include "topology.h"

// Prints one JSON object. Each row of `searches` has the fields that __main__.py names.
void print_results() {
    printf("{\"cores\":%d,\"cpu\":[", total_core_count);
    for (int kind = 0; kind < THREAD_KIND_COUNT; kind++) printf("%s%.1f", kind ? "," : "", cpu_seconds[kind] / options.duration);
    printf("],\"steals\":[");
    for (int site = 0; site < SITE_COUNT; site++) {
        printf("%s[", site ? "," : "");
        for (Process *node : site_nodes[site]) printf("%s%.2f", node->index ? "," : "", node->machine->steal);
        printf("]");
    }
    printf("],\"counters\":[");
    for (int site = 0; site < SITE_COUNT; site++)
        for (int counter = 0; counter < COUNTER_COUNT; counter++)
            for (int slot = 10 * options.warm_up; slot < 10 * (options.warm_up + options.duration); slot++)
                printf("%s%ld", site || counter || slot > 10 * options.warm_up ? "," : "", counters[site][counter][slot]);
    printf("],\"searches\":[");
    const char *separator = "";
    for (Search &each : searches)
        if (each.time >= window_start)
            printf("%s[%.3f,%.1f,%d,%d,%d,%d,%d,%.1f,%.1f,%.1f,%.1f,%.1f,%.1f]", separator, each.time - window_start, min(each.latency_s, 2.0) / MS,
                   each.is_partial || !each.has_result, each.client->site, each.last_site, each.attempt_count, each.is_hedged, each.http_s / MS,
                   each.batching_s / MS, each.site_times_s[0] / MS, each.site_times_s[1] / MS, each.site_times_s[2] / MS, each.queue_delay_s / MS), separator = ",";
    printf("]}\n");
}

int main(int argument_count, char **arguments) {
    for (int index = 1; index < argument_count; index++) {
        std::string argument = arguments[index], name = argument.substr(0, argument.find('='));
        double *value = nullptr;
#define MATCH(option, default_value) if (name == #option) value = &options.option;
        OPTIONS(MATCH)
        if (!value || name == argument) return fprintf(stderr, "argument=%s is not NAME=VALUE with a name in OPTIONS\n", arguments[index]), 2;
        *value = atof(argument.c_str() + name.size() + 1);
    }
    generator = Random(0), window_start = START_TIME + options.warm_up, window_end = window_start + options.duration;
    size_t batch_count = 3 * min(options.rate, 3500.0) + 1000;
    messages.items.resize(120 * batch_count), call_ring.items.resize(130 * batch_count), subrequest_ring.items.resize(110 * batch_count);
    fanout_ring.items.resize(50 * batch_count), task_ring.items.resize(70 * batch_count);
    batch_ring.items.resize(2 * batch_count), query_ring.items.resize(8 * batch_count);
    for (auto &site_counters : counters)
        for (auto &counter : site_counters) counter.resize(10 * (options.warm_up + options.duration + 2));
    vector<double> origin_rates;
    for (int site = 0; site < SITE_COUNT; site++) origin_rates.push_back(1.0 / (site + 1));
    double scale = options.rate / std::accumulate(origin_rates.begin(), origin_rates.end(), 0.0);
    for (double &each : origin_rates) each *= scale;
    create_topology(origin_rates), create_workload(origin_rates), run_events(window_end + 1.2), print_results();
}
