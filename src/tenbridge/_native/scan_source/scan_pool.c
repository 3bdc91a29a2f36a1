/* Threads that search without ever taking the GIL, in the order of self-clocked fair queueing. scan.pyi has the API. */
#include "search_call.h"

#include <pthread.h>
#include <semaphore.h>
#include <structmember.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include "buffer.h"

enum {
    MAX_THREAD_COUNT = 64,
    /* Bounds one caller's queued tasks, and the search for a task's position. */
    MAX_PRECEDING_TASKS = 1024,
    /* A dense search shares its reads among this many queries. Hybrid queries run singly. */
    DENSE_STEP_QUERIES = 8,
};

/* Waking a further thread pays for this much work. */
static const double MIN_THREAD_WORK_S = 0.002;
/* Estimates refuse a task only once tasks have been waiting without a break for this share of its allowed wait. */
static const double BACKLOG_FRACTION = 0.25;

typedef struct ScanPool ScanPool;

/* The pool owns a reference from the submission until `run_callbacks`, or until a cancellation before the start. */
typedef struct ScanTask {
    PyObject_HEAD
    ScanPool *pool;
    PyObject *arguments, *callback;
    double finish_tag, expected_s, submit_time, max_wait_s;
    /* The pool's mutex guards these. A task is queued while `next_query` is below the count of its queries. */
    struct ScanTask *next;
    size_t next_query, running_count;
    double queue_delay_s, service_s, cpu_s;
    bool has_started, is_expired, is_finished;
    SearchResult result;
    SearchCall call;
} ScanTask;

typedef struct {
    ScanPool *pool;
    pthread_t thread;
    sem_t wake_up;
    Workspaces workspaces;
    Buffer parts;
    /* The running task, and the thread's CPU time at the start of its step. */
    ScanTask *task;
    clockid_t clock;
    double start_cpu_s;
} Worker;

struct ScanPool {
    PyObject_HEAD
    int event_file;
    size_t thread_count, started_count;
    pthread_mutex_t mutex;
    ScanTask *queue, *finished, **finished_end;
    double virtual_time, backlog_start_time;
    /* The last worker to become idle has the warmest caches. */
    Worker *idle_workers[MAX_THREAD_COUNT];
    size_t idle_count, running_count;
    bool is_stopping;
    Worker workers[MAX_THREAD_COUNT];
};

static double read_cpu_time(clockid_t clock) {
    struct timespec time = {0};
    clock_gettime(clock, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

/* The functions up to `run_worker` need the mutex. */

static void remove_from_queue(ScanPool *pool, ScanTask *task) {
    if (task->next_query == task->call.query_count) return;
    ScanTask **link = &pool->queue;
    while (*link != task) link = &(*link)->next;
    *link = task->next, task->next_query = task->call.query_count;
}

/* Returns whether the event file must be written. */
static bool finish_task(ScanPool *pool, ScanTask *task) {
    bool is_first = !pool->finished;
    task->is_finished = true, task->next = NULL;
    *pool->finished_end = task, pool->finished_end = &task->next;
    return is_first;
}

/* Runs the next queries of `task`, and releases the mutex meanwhile. */
static void run_step(Worker *worker, ScanTask *task) {
    ScanPool *pool = worker->pool;
    SearchCall *call = &task->call;
    size_t start = task->next_query, part_bytes = call->batch.part_count * sizeof(TermPart);
    size_t stop = Py_MIN(start + (call->batch.queries ? 1 : DENSE_STEP_QUERIES), call->query_count);
    if (stop == call->query_count) remove_from_queue(pool, task);
    task->next_query = stop, task->running_count++, pool->running_count++;
    worker->parts.has_failed = false;
    bool has_memory = reserve_bytes(&worker->parts, part_bytes + 1);
    TermPart *parts = (TermPart *)worker->parts.data;
    if (has_memory && part_bytes) memcpy(parts, call->batch.parts, part_bytes);
    double start_time = read_clock();
    pthread_mutex_unlock(&pool->mutex);

    /* A thread can be preempted while it reads its CPU clock, so it does not hold the mutex then. */
    double start_cpu_s = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
    pthread_mutex_lock(&pool->mutex);
    worker->task = task, worker->start_cpu_s = start_cpu_s;
    pthread_mutex_unlock(&pool->mutex);
    SearchResult result = {.status = SEARCH_OUT_OF_MEMORY};
    if (has_memory) result = run_queries(call, start, stop, parts, worker->workspaces, call->time_limit);
    double service_s = read_clock() - start_time, cpu_s = read_cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_cpu_s;

    pthread_mutex_lock(&pool->mutex);
    worker->task = NULL, task->running_count--, pool->running_count--;
    task->service_s += service_s, task->cpu_s += cpu_s, task->result.size += result.size;
    for (size_t i = 0; has_memory && i < call->batch.part_count; i++)
        if (parts[i].is_damaged) call->batch.parts[i].is_damaged = true;
    if (result.status != SEARCH_OK) task->result.status = result.status, remove_from_queue(pool, task);
}

/* Returns whether the event file must be written. */
static bool serve_task(Worker *worker, ScanTask *task) {
    ScanPool *pool = worker->pool;
    if (!task->has_started) {
        task->has_started = true, task->queue_delay_s = read_clock() - task->submit_time;
        task->is_expired = task->queue_delay_s > task->max_wait_s;
    }
    /* The virtual time follows the task's progress, so that a cheaper one can still overtake its later queries. */
    double remaining_s = task->expected_s * (1 - (double)task->next_query / task->call.query_count);
    pool->virtual_time = fmax(pool->virtual_time, task->finish_tag - remaining_s);
    if (task->is_expired) remove_from_queue(pool, task);
    else run_step(worker, task);
    return task->next_query == task->call.query_count && !task->running_count && finish_task(pool, task);
}

static void *run_worker(void *argument) {
    Worker *worker = argument;
    ScanPool *pool = worker->pool;
    pthread_setname_np(pthread_self(), "scan-pool");
    pthread_mutex_lock(&pool->mutex);
    pthread_getcpuclockid(pthread_self(), &worker->clock);
    while (!pool->is_stopping) {
        bool needs_event = pool->queue && serve_task(worker, pool->queue), is_idle = !pool->queue;
        if (is_idle) pool->idle_workers[pool->idle_count++] = worker;
        pthread_mutex_unlock(&pool->mutex);
        if (needs_event) eventfd_write(pool->event_file, 1);
        while (is_idle && sem_wait(&worker->wake_up)) {}
        pthread_mutex_lock(&pool->mutex);
    }
    pthread_mutex_unlock(&pool->mutex);
    return NULL;
}

/* ScanTask */

static void destroy_task(ScanTask *task) {
    release_search_call(&task->call);
    Py_XDECREF(task->arguments);
    Py_XDECREF(task->callback);
    Py_XDECREF(task->pool);
    Py_TYPE(task)->tp_free(task);
}

static PyObject *cancel_task(ScanTask *task, PyObject *Py_UNUSED(arguments)) {
    ScanPool *pool = task->pool;
    pthread_mutex_lock(&pool->mutex);
    bool is_queued = task->next_query < task->call.query_count, is_released = is_queued && !task->running_count;
    task->is_expired |= is_queued;
    remove_from_queue(pool, task);
    pthread_mutex_unlock(&pool->mutex);
    Py_CLEAR(task->callback);
    if (is_released) Py_DECREF(task);
    Py_RETURN_NONE;
}

static PyObject *measure_cpu_time(ScanTask *task, PyObject *Py_UNUSED(arguments)) {
    ScanPool *pool = task->pool;
    pthread_mutex_lock(&pool->mutex);
    double seconds = task->cpu_s;
    for (Worker *worker = pool->workers; worker < pool->workers + pool->started_count; worker++)
        if (worker->task == task) seconds += read_cpu_time(worker->clock) - worker->start_cpu_s;
    pthread_mutex_unlock(&pool->mutex);
    return PyFloat_FromDouble(seconds);
}

static PyObject *measure_queue_delay(ScanTask *task, PyObject *Py_UNUSED(arguments)) {
    ScanPool *pool = task->pool;
    pthread_mutex_lock(&pool->mutex);
    bool is_waiting = !task->has_started && pool->running_count == pool->thread_count;
    double seconds = is_waiting ? read_clock() - task->submit_time : task->queue_delay_s;
    pthread_mutex_unlock(&pool->mutex);
    return PyFloat_FromDouble(seconds);
}

static PyObject *get_block(ScanTask *task, PyObject *Py_UNUSED(arguments)) {
    pthread_mutex_lock(&task->pool->mutex);
    bool is_finished = task->is_finished;
    pthread_mutex_unlock(&task->pool->mutex);
    if (!REQUIRE(is_finished, "the task has not finished")) return NULL;
    return task->is_expired ? Py_NewRef(Py_None) : create_hit_block(&task->call, task->result);
}

PyTypeObject scan_task_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tenbridge._native.scan.ScanTask",
    .tp_basicsize = sizeof(ScanTask),
    .tp_dealloc = (destructor)destroy_task,
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_DISALLOW_INSTANTIATION,
    .tp_methods =
        (PyMethodDef[]){
            {"cancel", (PyCFunction)cancel_task, METH_NOARGS, NULL},
            {"measure_cpu_time", (PyCFunction)measure_cpu_time, METH_NOARGS, NULL},
            {"measure_queue_delay", (PyCFunction)measure_queue_delay, METH_NOARGS, NULL},
            {"get_block", (PyCFunction)get_block, METH_NOARGS, NULL},
            {0},
        },
    .tp_members =
        (PyMemberDef[]){
            {"finish_tag", T_DOUBLE, offsetof(ScanTask, finish_tag), READONLY, NULL},
            {"service_s", T_DOUBLE, offsetof(ScanTask, service_s), READONLY, NULL},
            {0},
        },
};

/* ScanPool */

static PyObject *create_pool(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    Py_ssize_t count;
    if (!PyArg_ParseTuple(arguments, "n", &count) ||
        !REQUIRE(count > 0 && count <= MAX_THREAD_COUNT, "thread_count=%zd is outside 1..%d", count, MAX_THREAD_COUNT))
        return NULL;
    ScanPool *pool = (ScanPool *)type->tp_alloc(type, 0);
    if (!pool) return NULL;
    pool->thread_count = count, pool->finished_end = &pool->finished;
    pthread_mutex_init(&pool->mutex, NULL);
    if ((pool->event_file = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) >= 0) return (PyObject *)pool;
    PyErr_SetFromErrno(PyExc_OSError);
    Py_DECREF(pool);
    return NULL;
}

/* Every task refers to its pool, so no thread is searching. */
static void destroy_pool(ScanPool *pool) {
    pthread_mutex_lock(&pool->mutex);
    pool->is_stopping = true;
    pthread_mutex_unlock(&pool->mutex);
    for (Worker *worker = pool->workers; worker < pool->workers + pool->started_count; worker++) {
        sem_post(&worker->wake_up);
        pthread_join(worker->thread, NULL);
        sem_destroy(&worker->wake_up);
        release_workspaces(worker->workspaces);
        free(worker->parts.data);
    }
    if (pool->event_file >= 0) close(pool->event_file);
    pthread_mutex_destroy(&pool->mutex);
    Py_TYPE(pool)->tp_free(pool);
}

/* Starts all threads with the first task. Returns false, with an exception set, if one cannot start. */
static bool start_workers(ScanPool *pool) {
    for (; pool->started_count < pool->thread_count; pool->started_count++) {
        Worker *worker = &pool->workers[pool->started_count];
        worker->pool = pool;
        if (!acquire_workspaces(&worker->workspaces)) return false;
        sem_init(&worker->wake_up, 0, 0);
        if ((errno = pthread_create(&worker->thread, NULL, run_worker, worker))) {
            PyErr_SetFromErrno(PyExc_OSError);
            release_workspaces(worker->workspaces);
            return false;
        }
    }
    return true;
}

/* Needs the mutex. Returns false, and leaves the queue unchanged, if the task would wait too long. */
static bool insert_task(ScanPool *pool, ScanTask *task) {
    ScanTask **link = &pool->queue;
    double work_s = 0;
    if (!pool->queue) pool->backlog_start_time = task->submit_time;
    for (size_t count = 0; *link && (*link)->finish_tag <= task->finish_tag; link = &(*link)->next) {
        if (++count == MAX_PRECEDING_TASKS) return false;
        work_s += (*link)->expected_s;
    }
    bool has_backlog = task->submit_time - pool->backlog_start_time >= BACKLOG_FRACTION * task->max_wait_s;
    if (has_backlog && work_s / pool->thread_count > task->max_wait_s) return false;
    task->next = *link, *link = task;
    return true;
}

static PyObject *submit_search(ScanPool *pool, PyObject *arguments) {
    PyObject *search_arguments, *callback;
    double previous_tag, expected_s, max_wait_s, weight = 1;
    if (!PyArg_ParseTuple(arguments, "O!Oddd|d", &PyTuple_Type, &search_arguments, &callback, &previous_tag, &expected_s,
                          &max_wait_s, &weight) ||
        !start_workers(pool))
        return NULL;
    ScanTask *task = (ScanTask *)scan_task_type.tp_alloc(&scan_task_type, 0);
    if (!task) return NULL;
    task->pool = (ScanPool *)Py_NewRef(pool);
    task->arguments = Py_NewRef(search_arguments), task->callback = Py_NewRef(callback);
    task->expected_s = expected_s, task->max_wait_s = max_wait_s, task->submit_time = read_clock();
    if (!parse_search_call(search_arguments, &task->call) || !REQUIRE(task->call.query_count, "limits is empty")) {
        Py_DECREF(task);
        return NULL;
    }
    size_t useful_count = fmin(task->call.query_count, 1 + fmax(expected_s / MIN_THREAD_WORK_S, 0)), woken_count = 0;
    Worker *woken_workers[MAX_THREAD_COUNT];
    pthread_mutex_lock(&pool->mutex);
    task->finish_tag = fmax(previous_tag, pool->virtual_time) + expected_s / weight;
    bool is_queued = insert_task(pool, task);
    while (is_queued && pool->idle_count && woken_count < useful_count)
        woken_workers[woken_count++] = pool->idle_workers[--pool->idle_count];
    pthread_mutex_unlock(&pool->mutex);
    while (woken_count) sem_post(&woken_workers[--woken_count]->wake_up);
    if (is_queued) return Py_NewRef(task);
    Py_DECREF(task);
    Py_RETURN_NONE;
}

static PyObject *run_callbacks(ScanPool *pool, PyObject *Py_UNUSED(arguments)) {
    eventfd_t count;
    eventfd_read(pool->event_file, &count);
    while (true) {
        pthread_mutex_lock(&pool->mutex);
        ScanTask *task = pool->finished;
        if (task && !(pool->finished = task->next)) pool->finished_end = &pool->finished;
        pthread_mutex_unlock(&pool->mutex);
        if (!task) Py_RETURN_NONE;
        PyObject *callback = task->callback;
        task->callback = NULL;
        PyObject *result = callback ? PyObject_CallNoArgs(callback) : Py_NewRef(Py_None);
        Py_XDECREF(callback);
        Py_DECREF(task);
        if (!result) {
            eventfd_write(pool->event_file, 1);
            return NULL;
        }
        Py_DECREF(result);
    }
}

static PyObject *get_event_file(ScanPool *pool, PyObject *Py_UNUSED(arguments)) {
    return PyLong_FromLong(pool->event_file);
}

static PyObject *count_idle_threads(ScanPool *pool, void *Py_UNUSED(closure)) {
    pthread_mutex_lock(&pool->mutex);
    size_t count = pool->thread_count - pool->running_count;
    pthread_mutex_unlock(&pool->mutex);
    return PyLong_FromSize_t(count);
}

PyTypeObject scan_pool_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tenbridge._native.scan.ScanPool",
    .tp_basicsize = sizeof(ScanPool),
    .tp_new = create_pool,
    .tp_dealloc = (destructor)destroy_pool,
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_methods =
        (PyMethodDef[]){
            {"submit_search", (PyCFunction)submit_search, METH_VARARGS, NULL},
            {"run_callbacks", (PyCFunction)run_callbacks, METH_NOARGS, NULL},
            {"fileno", (PyCFunction)get_event_file, METH_NOARGS, NULL},
            {0},
        },
    .tp_getset = (PyGetSetDef[]){{"idle_thread_count", (getter)count_idle_threads, NULL, NULL, NULL}, {0}},
};
