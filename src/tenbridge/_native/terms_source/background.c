#include "background.h"

#include <pthread.h>
#include <stddef.h>
#include <sys/resource.h>

/* About a tenth of a contended core, so a build yields to searches but does not starve. */
enum { NICENESS = 10 };

/* The two threads take turns. `task` is the work of the one whose turn it is, and NULL at the end. */
typedef struct {
    Task task;
    void *context;
    bool result, is_foreground_turn;
    pthread_mutex_t mutex;
    pthread_cond_t condition;
} Call;

static _Thread_local Call *current_call;

static void pass_turn(Call *call, bool is_foreground_turn) {
    pthread_mutex_lock(&call->mutex);
    call->is_foreground_turn = is_foreground_turn;
    pthread_cond_signal(&call->condition);
    pthread_mutex_unlock(&call->mutex);
}

static void wait_for_turn(Call *call, bool is_foreground_turn) {
    pthread_mutex_lock(&call->mutex);
    while (call->is_foreground_turn != is_foreground_turn) pthread_cond_wait(&call->condition, &call->mutex);
    pthread_mutex_unlock(&call->mutex);
}

/* On Linux, the niceness of process 0 is that of the calling thread alone. */
static void *run_call(void *argument) {
    Call *call = current_call = argument;
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + NICENESS);
    call->result = call->task(call->context);
    call->task = NULL;
    pass_turn(call, true);
    return NULL;
}

bool run_in_background(Task task, void *context) {
    Call call = {task, context, false, false, PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER};
    pthread_t thread;
    if (pthread_create(&thread, NULL, run_call, &call)) return task(context);
    for (wait_for_turn(&call, true); call.task; wait_for_turn(&call, true)) {
        call.result = call.task(call.context);
        pass_turn(&call, false);
    }
    pthread_join(thread, NULL);
    return call.result;
}

bool run_in_foreground(Task task, void *context) {
    Call *call = current_call;
    if (!call) return task(context);
    call->task = task, call->context = context;
    pass_turn(call, true);
    wait_for_turn(call, false);
    return call->result;
}
