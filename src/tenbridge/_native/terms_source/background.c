#include "background.h"

#include <pthread.h>
#include <sys/resource.h>

/* About a tenth of a contended core, so a build yields to searches but does not starve. */
enum { NICENESS = 10 };

typedef struct {
    Task task;
    void *context;
    bool result;
} Call;

/* On Linux, the niceness of process 0 is that of the calling thread alone. */
static void *run_call(void *argument) {
    Call *call = argument;
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + NICENESS);
    call->result = call->task(call->context);
    return NULL;
}

bool run_in_background(Task task, void *context) {
    Call call = {task, context, false};
    pthread_t thread;
    if (pthread_create(&thread, NULL, run_call, &call)) return task(context);
    pthread_join(thread, NULL);
    return call.result;
}
