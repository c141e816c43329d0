// The methods for records. Keys are a tuple of a tidelock_keys_kind and two bytes objects.
#pragma once

#include <algorithm>
#include <vector>

#include "box.h"
#include "values.h"

namespace tidelock::python {

// These converters point into immutable objects, which the call's arguments keep alive.

inline int to_keys(PyObject* tuple, void* out) {
  auto& keys = *static_cast<tidelock_keys*>(out);
  unsigned char kind = 0;
  if (PyArg_Parse(tuple, "(by#y#)", &kind, &keys.key, &keys.key_size, &keys.end, &keys.end_size) ==
      0)
    return 0;
  keys.kind = static_cast<tidelock_keys_kind>(kind);
  return 1;
}

inline int to_count(PyObject* number, void* out) {
  std::uint64_t count = 0;
  if (to_unsigned(number, &count) == 0) return 0;
  *static_cast<std::uint32_t*>(out) = std::min<std::uint64_t>(count, INT32_MAX);
  return 1;
}

inline int to_guard(PyObject* tuple, void* out) {
  auto& guard = *static_cast<tidelock_guard*>(out);
  return PyArg_Parse(tuple, "(O&O&O&)", to_keys, &guard.keys, to_count, &guard.count, to_unsigned,
                     &guard.revision);
}

inline int to_put(PyObject* tuple, void* out) {
  auto& put = *static_cast<tidelock_put*>(out);
  return PyArg_Parse(tuple, "(y#y#)", &put.key, &put.key_size, &put.value, &put.value_size);
}

template <class T, int (*convert)(PyObject*, void*)>
int to_vector(PyObject* tuple, void* out) {
  auto& all = *static_cast<std::vector<T>*>(out);
  for (Py_ssize_t i = 0; i < PyTuple_Size(tuple); ++i) {
    if (convert(PyTuple_GetItem(tuple, i), &all.emplace_back()) == 0) return 0;
  }
  return PyErr_Occurred() == nullptr ? 1 : 0;
}

inline PyObject* commit_records(tidelock_client* client, PyObject* arguments) {
  const char* space = nullptr;
  std::vector<tidelock_guard> guards;
  std::vector<tidelock_put> puts;
  std::vector<tidelock_keys> deletes;
  tidelock_condition if_held{};
  if (!parse(arguments, "sO&O&O&O&", &space, to_vector<tidelock_guard, to_guard>, &guards,
             to_vector<tidelock_put, to_put>, &puts, to_vector<tidelock_keys, to_keys>, &deletes,
             to_condition, &if_held)) {
    return nullptr;
  }
  const tidelock_commit commit{guards.data(),  guards.size(),  puts.data(), puts.size(),
                               deletes.data(), deletes.size(), if_held};
  return box(tidelock_commit_records(client, space, &commit));
}

inline PyObject* list_records(tidelock_client* client, PyObject* arguments) {
  const char* space = nullptr;
  tidelock_keys keys{};
  std::uint32_t limit = 0;
  std::uint64_t at = 0;
  if (!parse(arguments, "sO&O&O&", &space, to_keys, &keys, to_count, &limit, to_unsigned, &at))
    return nullptr;
  return box(tidelock_list_records(client, space, keys, limit, at));
}

inline PyObject* watch_records(tidelock_client* client, PyObject* arguments) {
  const char* space = nullptr;
  tidelock_keys keys{};
  std::uint64_t after = 0;
  std::int64_t wait_ms = 0;
  std::int64_t interval_ms = 0;
  if (!parse(arguments, "sO&O&O&O&", &space, to_keys, &keys, to_unsigned, &after, to_milliseconds,
             &wait_ms, to_milliseconds, &interval_ms)) {
    return nullptr;
  }
  return box(tidelock_watch_records(client, space, keys, after, wait_ms, interval_ms));
}

inline PyObject* committed_in(const tidelock_result& result) {
  return Py_BuildValue("KI", result.revision, result.deleted);
}

inline PyObject* records_in(const tidelock_result& result) {
  const auto record_at = [&](std::size_t i) {
    const tidelock_record& record = result.records[i];
    return Py_BuildValue("y#y#KKK", record.key, record.key_size, record.value, record.value_size,
                         record.revision, record.created, record.version);
  };
  return Py_BuildValue("NKN", list_of(result.records_size, record_at), result.revision,
                       PyBool_FromLong(result.more));
}

}  // namespace tidelock::python
