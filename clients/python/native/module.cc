// tidelock._native: the C interface, one method for each function. _native.pyi lists them.
//
// It is an extension and not ctypes, so that no signal handler can run between the making of an
// object and the taking of its ownership, or inside its freeing. It uses only Python's stable ABI.
#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "box.h"
#include "job_guard.h"
#include "records.h"
#include "shared_words.h"
#include "values.h"

namespace tidelock::python {
namespace {

// Calls.

PyObject* wait(tidelock_call* call, PyObject* timeout) {
  std::int64_t timeout_ms = 0;
  if (to_milliseconds(timeout, &timeout_ms) == 0) return nullptr;
  PyThreadState* thread = PyEval_SaveThread();
  // A wait for ever would not end at a signal.
  const tidelock_result* result = tidelock_wait(call, std::min(timeout_ms, TIDELOCK_FOREVER - 1));
  PyEval_RestoreThread(thread);
  return PyBool_FromLong(result != nullptr);
}

PyObject* notify(tidelock_call* call, PyObject* arguments) {
  PyObject* queue = nullptr;
  std::uint64_t tag = 0;
  if (!parse(arguments, "O!K", type_of<tidelock_queue>, &queue, &tag)) return nullptr;
  tidelock_notify(call, unbox<tidelock_queue>(queue).content, tag);
  Py_RETURN_NONE;
}

template <PyObject* (*read)(const tidelock_result&)>
PyObject* from_result(tidelock_call* call, PyObject*) {
  if (const tidelock_result* result = tidelock_wait(call, 0)) return read(*result);
  PyErr_SetString(PyExc_RuntimeError, "the call has not ended");
  return nullptr;
}

PyObject* status(const tidelock_result& result) { return PyLong_FromLong(result.status); }

PyObject* message(const tidelock_result& result) { return from_text(result.message); }

PyObject* safe_until(const tidelock_result& result) { return from_nanoseconds(result.safe_until); }

PyObject* validity(const tidelock_result& result) {
  return Py_BuildValue("Nd", PyBool_FromLong(result.current), seconds_in(result.remaining_ms));
}

PyObject* revocation(const tidelock_result& result) {
  return Py_BuildValue("Id", result.revoked, seconds_in(result.remaining_ms));
}

PyObject* cordon_state(const tidelock_result& result) {
  return Py_BuildValue("NI", PyBool_FromLong(result.changed), result.holder_count);
}

PyObject* page(const tidelock_result& result) {
  const auto name_at = [&](std::size_t i) { return from_name_info(result.names[i]); };
  return Py_BuildValue("Nz", list_of(result.names_size, name_at), result.after);
}

PyObject* changes(const tidelock_result& result) {
  const auto change_at = [&](std::size_t i) { return from_change(result.changes[i]); };
  return Py_BuildValue("NKN", list_of(result.changes_size, change_at), result.through,
                       PyBool_FromLong(result.everything));
}

PyObject* take_lease(tidelock_call* call, PyObject* index) {
  std::uint64_t at = 0;
  if (to_unsigned(index, &at) == 0) return nullptr;
  if (tidelock_lease* lease = tidelock_take_lease(call, at)) return box(lease);
  PyErr_SetString(PyExc_IndexError, "the call has no such lease");
  return nullptr;
}

PyObject* take_ticket(tidelock_call* call, PyObject*) {
  if (tidelock_handle ticket{}; tidelock_take_ticket(call, &ticket)) return from_handle(ticket);
  PyErr_SetString(PyExc_IndexError, "the call has no ticket");
  return nullptr;
}

PyObject* take_mirror(tidelock_call* call, PyObject*) {
  if (tidelock_mirror* mirror = tidelock_take_mirror(call)) return box(mirror);
  PyErr_SetString(PyExc_IndexError, "the call has no mirror");
  return nullptr;
}

using Call = Methods<tidelock_call>;
std::array call_methods{Call::def<wait>("wait", METH_O),
                        Call::def<notify>("notify"),
                        Call::def<from_result<status>>("status", METH_NOARGS),
                        Call::def<from_result<message>>("message", METH_NOARGS),
                        Call::def<from_result<safe_until>>("safe_until", METH_NOARGS),
                        Call::def<from_result<validity>>("validity", METH_NOARGS),
                        Call::def<from_result<revocation>>("revocation", METH_NOARGS),
                        Call::def<from_result<cordon_state>>("cordon_state", METH_NOARGS),
                        Call::def<from_result<gang_in>>("gang", METH_NOARGS),
                        Call::def<from_result<page>>("page", METH_NOARGS),
                        Call::def<from_result<changes>>("changes", METH_NOARGS),
                        Call::def<from_result<committed_in>>("committed", METH_NOARGS),
                        Call::def<from_result<records_in>>("records", METH_NOARGS),
                        Call::def<take_mirror>("take_mirror", METH_NOARGS),
                        Call::def<take_lease>("take_lease", METH_O),
                        Call::def<take_ticket>("take_ticket", METH_NOARGS),
                        PyMethodDef{"free", free_content<tidelock_call>, METH_NOARGS},
                        PyMethodDef{}};

// Queues.

PyObject* new_queue(PyObject*, PyObject*) {
  tidelock_queue* queue = tidelock_queue_new();
  return queue != nullptr ? box(queue) : PyErr_SetFromErrno(PyExc_OSError);
}

PyObject* fileno(tidelock_queue* queue, PyObject*) {
  return PyLong_FromLong(tidelock_queue_fd(queue));
}

PyObject* take(tidelock_queue* queue, PyObject*) {
  std::array<std::uint64_t, 1024> tags;
  return list_of(tidelock_queue_take(queue, tags.data(), tags.size()),
                 [&](std::size_t i) { return PyLong_FromUnsignedLongLong(tags[i]); });
}

using Queue = Methods<tidelock_queue>;
std::array queue_methods{Queue::def<fileno>("fileno", METH_NOARGS),
                         Queue::def<take>("take", METH_NOARGS), PyMethodDef{}};

// Leases.

PyObject* token(tidelock_lease* lease, PyObject*) {
  return PyLong_FromUnsignedLongLong(tidelock_lease_token(lease));
}

PyObject* lease_name(tidelock_lease* lease, PyObject*) {
  return from_text(tidelock_lease_name(lease));
}

PyObject* ttl(tidelock_lease* lease, PyObject*) {
  return PyFloat_FromDouble(seconds_in(tidelock_lease_ttl_ms(lease)));
}

PyObject* lease_safe_until(tidelock_lease* lease, PyObject*) {
  return from_nanoseconds(tidelock_lease_safe_until(lease));
}

PyObject* standing(tidelock_lease* lease, PyObject*) {
  return PyLong_FromLong(tidelock_lease_standing(lease));
}

PyObject* trouble(tidelock_lease* lease, PyObject*) {
  return PyLong_FromLong(tidelock_lease_trouble(lease));
}

PyObject* held_since(tidelock_lease* lease, PyObject*) {
  return from_nanoseconds(tidelock_lease_held_since(lease));
}

PyObject* lease_renew(tidelock_lease* lease, PyObject* ttl) {
  std::int64_t ttl_ms = 0;
  return to_milliseconds(ttl, &ttl_ms) != 0 ? box(tidelock_lease_renew(lease, ttl_ms)) : nullptr;
}

PyObject* lease_handle(tidelock_lease* lease, PyObject*) {
  return from_handle(tidelock_lease_handle(lease));
}

PyObject* detach(tidelock_lease* lease, PyObject*) {
  return from_handle(tidelock_lease_detach(lease));
}

// The argument is a word of a segment from `new_segment`, which is never unmapped, or None.
PyObject* publish(tidelock_lease* lease, PyObject* word) {
  Py_buffer view{};
  if (word != Py_None && PyArg_Parse(word, "w*", &view) == 0) return nullptr;
  tidelock_lease_publish(lease, static_cast<std::int64_t*>(view.buf));
  PyBuffer_Release(&view);
  Py_RETURN_NONE;
}

using Lease = Methods<tidelock_lease>;
std::array lease_methods{
    Lease::def<token>("token", METH_NOARGS),
    Lease::def<lease_name>("name", METH_NOARGS),
    Lease::def<ttl>("ttl", METH_NOARGS),
    Lease::def<lease_safe_until>("safe_until", METH_NOARGS),
    Lease::def<standing>("standing", METH_NOARGS),
    Lease::def<trouble>("trouble", METH_NOARGS),
    Lease::def<held_since>("held_since", METH_NOARGS),
    Lease::def<lease_renew>("renew", METH_O),
    Lease::def<lease_handle>("handle", METH_NOARGS),
    Lease::def<Lease::calling<tidelock_lease_hand_off>>("hand_off", METH_NOARGS),
    Lease::def<publish>("publish", METH_O),
    Lease::def<detach>("detach", METH_NOARGS),
    Lease::def<Lease::calling<tidelock_lease_await_doubt>>("await_doubt", METH_NOARGS),
    Lease::def<Lease::calling<tidelock_lease_release>>("release", METH_NOARGS),
    Lease::def<Lease::calling<tidelock_lease_transfer>>("transfer", METH_NOARGS),
    Lease::def<Lease::calling<tidelock_lease_fence>>("fence", METH_NOARGS),
    Lease::def<Lease::doing<tidelock_lease_lower_fence>>("lower_fence", METH_NOARGS),
    Lease::def<Lease::doing<tidelock_lease_stop_renewing>>("stop_renewing", METH_NOARGS),
    PyMethodDef{}};

// Mirrors.

template <class T, auto function>
PyObject* with_text(T* content, PyObject* argument) {
  const char* text = nullptr;
  return PyArg_Parse(argument, "s", &text) != 0 ? box(function(content, text)) : nullptr;
}

PyObject* mirror_revision(tidelock_mirror* mirror, PyObject*) {
  return PyLong_FromUnsignedLongLong(tidelock_mirror_revision(mirror));
}

PyObject* mirror_next(tidelock_mirror* mirror, PyObject* arguments) {
  std::uint64_t after = 0;
  std::int64_t wait_ms = 0;
  if (!parse(arguments, "O&O&", to_unsigned, &after, to_milliseconds, &wait_ms)) return nullptr;
  return box(tidelock_mirror_next(mirror, after, wait_ms));
}

using Mirror = Methods<tidelock_mirror>;
std::array mirror_methods{
    Mirror::def<mirror_revision>("revision", METH_NOARGS),
    Mirror::def<with_text<tidelock_mirror, tidelock_mirror_get>>("get", METH_O),
    Mirror::def<with_text<tidelock_mirror, tidelock_mirror_snapshot>>("snapshot", METH_O),
    Mirror::def<mirror_next>("next"),
    Mirror::def<Mirror::calling<tidelock_mirror_sync>>("sync", METH_NOARGS),
    PyMethodDef{"free", free_content<tidelock_mirror>, METH_NOARGS},
    PyMethodDef{}};

// Clients.

PyObject* open(PyObject*, PyObject* arguments) {
  tidelock_options options = TIDELOCK_OPTIONS_INIT;
  if (!parse(arguments, "ssyIO&O&O&s", &options.address, &options.sequencers, &options.key_file,
             &options.replicas, to_milliseconds, &options.max_wait_ms, to_milliseconds,
             &options.retry_for_ms, to_milliseconds, &options.resolve_for_ms, &options.zone)) {
    return nullptr;
  }
  std::array<char, 8192> error;
  PyThreadState* thread = PyEval_SaveThread();
  tidelock_client* client = tidelock_open(&options, error.data(), error.size());
  PyEval_RestoreThread(thread);
  if (client != nullptr) return box(client);
  if (PyObject* text = from_text(error.data())) {
    PyErr_SetObject(PyExc_ValueError, text);
    Py_DECREF(text);
  }
  return nullptr;
}

// The arguments are what to claim, and then the TTL, wait, limit, value, auto_renew and condition.
template <PyObject* (*begin)(tidelock_client*, PyObject* what, const tidelock_terms&)>
PyObject* claim(tidelock_client* client, PyObject* arguments) {
  tidelock_terms terms = TIDELOCK_TERMS_INIT;
  PyObject* what = nullptr;
  std::uint64_t limit = 0;
  int auto_renew = 0;
  Py_buffer value;
  if (!parse(arguments, "OO&O&O&y*pO&", &what, to_milliseconds, &terms.ttl_ms, to_milliseconds,
             &terms.wait_ms, to_unsigned, &limit, &value, &auto_renew, to_condition,
             &terms.if_held)) {
    return nullptr;
  }
  terms.limit = std::min<std::uint64_t>(limit, UINT32_MAX);
  terms.value = static_cast<const char*>(value.buf);
  terms.value_size = value.len;
  terms.auto_renew = auto_renew != 0;
  PyObject* call = begin(client, what, terms);
  PyBuffer_Release(&value);
  return call;
}

PyObject* acquire(tidelock_client* client, PyObject* name, const tidelock_terms& terms) {
  const char* text = nullptr;
  return PyArg_Parse(name, "s", &text) != 0 ? box(tidelock_acquire(client, text, &terms)) : nullptr;
}

PyObject* acquire_all(tidelock_client* client, PyObject* tuple, const tidelock_terms& terms) {
  std::vector<const char*> names;
  if (to_names(tuple, &names) == 0) return nullptr;
  return box(tidelock_acquire_all(client, names.data(), names.size(), &terms));
}

PyObject* acquire_some(tidelock_client* client, PyObject* names_and_count,
                       const tidelock_terms& terms) {
  std::vector<const char*> names;
  std::uint64_t wanted = 0;
  if (!parse(names_and_count, "O&O&", to_names, &names, to_unsigned, &wanted)) return nullptr;
  return box(tidelock_acquire_some(client, names.data(), names.size(), wanted, &terms));
}

PyObject* redeem(tidelock_client* client, PyObject* handle, const tidelock_terms& terms) {
  tidelock_handle ticket{};
  return to_handle(handle, &ticket) != 0 ? box(tidelock_redeem(client, ticket, &terms)) : nullptr;
}

PyObject* adopt(tidelock_client* client, PyObject* handle, const tidelock_terms& terms) {
  tidelock_handle saved{};
  return to_handle(handle, &saved) != 0 ? box(tidelock_adopt(client, saved, &terms)) : nullptr;
}

PyObject* preempt(tidelock_client* client, PyObject* name_and_victim, const tidelock_terms& terms) {
  const char* name = nullptr;
  PyObject* only = nullptr;
  std::uint64_t token = 0;
  if (!parse(name_and_victim, "sO", &name, &only)) return nullptr;
  if (only != Py_None && to_unsigned(only, &token) == 0) return nullptr;
  return box(tidelock_preempt(client, name, only != Py_None ? &token : nullptr, &terms));
}

PyObject* acquire_gang(tidelock_client* client, PyObject* arguments) {
  tidelock_handle lease{};
  std::vector<const char*> names;
  std::int64_t wait_ms = 0;
  tidelock_condition if_held{};
  if (!parse(arguments, "O&O&O&O&", to_handle, &lease, to_names, &names, to_milliseconds, &wait_ms,
             to_condition, &if_held)) {
    return nullptr;
  }
  return box(tidelock_acquire_gang(client, lease, names.data(), names.size(), wait_ms, &if_held));
}

PyObject* set_value(tidelock_client* client, PyObject* arguments) {
  tidelock_handle lease{};
  tidelock_condition if_held{};
  Py_buffer value;
  if (!parse(arguments, "O&y*O&", to_handle, &lease, &value, to_condition, &if_held))
    return nullptr;
  tidelock_call* call =
      tidelock_set_value(client, lease, static_cast<const char*>(value.buf), value.len, &if_held);
  PyBuffer_Release(&value);
  return box(call);
}

// Without a reason, it lifts the cordon.
PyObject* set_cordon(tidelock_client* client, PyObject* arguments) {
  const char* name = nullptr;
  const char* reason = nullptr;
  tidelock_condition if_held{};
  if (!parse(arguments, "sO&|s", &name, to_condition, &if_held, &reason)) return nullptr;
  return box(reason != nullptr ? tidelock_cordon(client, name, reason, &if_held)
                               : tidelock_uncordon(client, name, &if_held));
}

PyObject* renew(tidelock_client* client, PyObject* arguments) {
  tidelock_handle lease{};
  std::int64_t ttl_ms = 0;
  if (!parse(arguments, "O&O&", to_handle, &lease, to_milliseconds, &ttl_ms)) return nullptr;
  return box(tidelock_renew(client, lease, ttl_ms));
}

template <tidelock_call* (*function)(tidelock_client*, tidelock_handle)>
PyObject* with_handle(tidelock_client* client, PyObject* argument) {
  tidelock_handle handle{};
  return to_handle(argument, &handle) != 0 ? box(function(client, handle)) : nullptr;
}

template <tidelock_call* (*function)(tidelock_client*, const char*, std::uint64_t)>
PyObject* with_name_and_token(tidelock_client* client, PyObject* arguments) {
  const char* name = nullptr;
  std::uint64_t token = 0;
  if (!parse(arguments, "sO&", &name, to_unsigned, &token)) return nullptr;
  return box(function(client, name, token));
}

PyObject* gang(tidelock_client* client, PyObject* arguments) {
  const char* name = nullptr;
  return parse(arguments, "s", &name) ? box(tidelock_get_gang(client, name)) : nullptr;
}

PyObject* revoke(tidelock_client* client, PyObject* arguments) {
  const char* name = nullptr;
  PyObject* only = nullptr;
  std::uint64_t token = 0;
  tidelock_condition if_held{};
  if (!parse(arguments, "sOO&", &name, &only, to_condition, &if_held)) return nullptr;
  if (only != Py_None && to_unsigned(only, &token) == 0) return nullptr;
  return box(tidelock_revoke(client, name, only != Py_None ? &token : nullptr, &if_held));
}

template <tidelock_call* (*function)(tidelock_client*, const char*, const char*)>
PyObject* list(tidelock_client* client, PyObject* arguments) {
  const char* prefix = nullptr;
  const char* after = nullptr;
  if (!parse(arguments, "ss", &prefix, &after)) return nullptr;
  return box(function(client, prefix, after));
}

PyObject* observe(tidelock_client* client, PyObject* arguments) {
  const char* name = nullptr;
  std::int64_t pause_ms = 0;
  if (!parse(arguments, "sO&", &name, to_milliseconds, &pause_ms)) return nullptr;
  return box(tidelock_observe(client, name, pause_ms));
}

PyObject* watch(tidelock_client* client, PyObject* arguments) {
  const char* prefix = nullptr;
  std::uint64_t after = 0;
  std::int64_t wait_ms = 0;
  std::int64_t interval_ms = 0;
  if (!parse(arguments, "sO&O&O&", &prefix, to_unsigned, &after, to_milliseconds, &wait_ms,
             to_milliseconds, &interval_ms)) {
    return nullptr;
  }
  return box(tidelock_watch(client, prefix, after, wait_ms, interval_ms));
}

using Client = Methods<tidelock_client>;
std::array client_methods{
    Client::def<claim<acquire>>("acquire"),
    Client::def<claim<acquire_all>>("acquire_all"),
    Client::def<claim<acquire_some>>("acquire_some"),
    Client::def<claim<redeem>>("redeem"),
    Client::def<claim<adopt>>("adopt"),
    Client::def<claim<preempt>>("preempt"),
    Client::def<with_handle<tidelock_hand_off>>("hand_off", METH_O),
    Client::def<set_value>("set_value"),
    Client::def<set_cordon>("set_cordon"),
    Client::def<observe>("observe"),
    Client::def<renew>("renew"),
    Client::def<with_handle<tidelock_release>>("release", METH_O),
    Client::def<with_handle<tidelock_transfer>>("transfer", METH_O),
    Client::def<with_name_and_token<tidelock_get>>("get"),
    Client::def<acquire_gang>("acquire_gang"),
    Client::def<gang>("gang"),
    Client::def<with_name_and_token<tidelock_waiters>>("waiters"),
    Client::def<with_name_and_token<tidelock_validate>>("validate"),
    Client::def<revoke>("revoke"),
    Client::def<list<tidelock_list>>("list"),
    Client::def<list<tidelock_scan>>("scan"),
    Client::def<watch>("watch"),
    Client::def<commit_records>("commit_records"),
    Client::def<list_records>("list_records"),
    Client::def<watch_records>("watch_records"),
    Client::def<with_text<tidelock_client, tidelock_start_mirror>>("start_mirror", METH_O),
    Client::def<Client::calling<tidelock_next_warning>>("next_warning", METH_NOARGS),
    Client::def<Client::calling<tidelock_close>>("close", METH_NOARGS),
    PyMethodDef{"free", free_content<tidelock_client>, METH_NOARGS},
    PyMethodDef{}};

// The module.

PyObject* now(PyObject*, PyObject*) { return from_nanoseconds(tidelock_now()); }

constexpr const char* kAboutNow =
    "The clock of `safe_until`: CLOCK_MONOTONIC_RAW plus the time that the machine was suspended.\n"
    "\nUnlike time.monotonic it is not slewed by NTP, and it counts a suspension, as leases do.";

std::array functions{PyMethodDef{"now", now, METH_NOARGS, kAboutNow},
                     PyMethodDef{"open", open, METH_VARARGS},
                     PyMethodDef{"new_segment", new_segment, METH_O},
                     PyMethodDef{"read_time", read_time, METH_VARARGS},
                     PyMethodDef{"call_guarded", call_guarded, METH_VARARGS},
                     PyMethodDef{"raise_in_thread", raise_in_thread, METH_VARARGS},
                     PyMethodDef{"new_queue", new_queue, METH_NOARGS},
                     PyMethodDef{}};

PyModuleDef definition{PyModuleDef_HEAD_INIT, "tidelock._native", nullptr, -1, functions.data()};

template <class T>
bool add_type(PyObject* module, const char* name, PyMethodDef* methods) {
  std::array slots{PyType_Slot{Py_tp_dealloc, reinterpret_cast<void*>(deallocate<T>)},
                   PyType_Slot{Py_tp_methods, methods}, PyType_Slot{}};
  PyType_Spec spec{name, sizeof(Box<T>), 0, Py_TPFLAGS_DEFAULT | Py_TPFLAGS_DISALLOW_INSTANTIATION,
                   slots.data()};
  type_of<T> = PyType_FromSpec(&spec);
  return type_of<T> != nullptr &&
         PyModule_AddType(module, reinterpret_cast<PyTypeObject*>(type_of<T>)) == 0;
}

}  // namespace
}  // namespace tidelock::python

// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
PyMODINIT_FUNC PyInit__native() {
  using namespace tidelock::python;
  PyObject* module = PyModule_Create(&definition);
  if (module != nullptr &&
      !(add_type<tidelock_call>(module, "tidelock._native.Call", call_methods.data()) &&
        add_type<tidelock_queue>(module, "tidelock._native.Queue", queue_methods.data()) &&
        add_type<tidelock_lease>(module, "tidelock._native.Lease", lease_methods.data()) &&
        add_type<tidelock_mirror>(module, "tidelock._native.Mirror", mirror_methods.data()) &&
        add_type<tidelock_client>(module, "tidelock._native.Client", client_methods.data()))) {
    Py_CLEAR(module);
  }
  return module;
}
