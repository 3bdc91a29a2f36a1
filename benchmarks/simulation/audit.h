// The group commit of audit/log.py.
#pragma once
#include "machines.h"

void schedule_audit_block(Process *process);

void write_audit_block(Process *process) {
    process->is_writing = true, process->audit_due_time = INFINITY;
    add_step(process->audit_thread, 60 * US, [process] {
        process->writing_waiters.swap(process->audit_waiters), process->has_urgent_record = false;
        process->write_start = now, process->audit_interval_end = now + 5 * MS;
    }, true);
    add_step(process->audit_thread, 50 * US, [process] {
        schedule_call(now + options.fsync_ms * MS, [process] {
            add_step(process->audit_thread, 40 * US, [process] {
                process->typical_write_s += 0.05 * (min(now - process->write_start, 0.05) - process->typical_write_s);
                auto *waiters = new vector<Callback>(std::move(process->writing_waiters));
                call_soon(process, 30 * US, [waiters] {
                    for (Callback &waiter : *waiters) waiter();
                    delete waiters;
                });
                process->writing_waiters.clear(), process->is_writing = false, schedule_audit_block(process);
            }, true);
        });
    });
}

void schedule_audit_block(Process *process) {
    if (process->is_writing || process->audit_waiters.empty()) return;
    if (process->has_urgent_record || now >= process->audit_interval_end) return write_audit_block(process);
    if (process->audit_due_time == INFINITY)
        schedule_call(process->audit_due_time = process->audit_interval_end, [process, time = process->audit_interval_end] {
            if (process->audit_due_time == time) write_audit_block(process);
        });
}

void call_after_flush(Process *process, bool is_urgent, Callback callback) {
    process->audit_waiters.push_back(callback), process->has_urgent_record |= is_urgent, schedule_audit_block(process);
}
