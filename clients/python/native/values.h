// Between Python's values and the C interface's. Python counts time in seconds.
#pragma once

#include <Python.h>

#include <cmath>
#include <cstdint>
#include <cstring>
#include <vector>

#include "tidelock/tidelock.h"

namespace tidelock::python {

// Converters for PyArg_ParseTuple's "O&". Each gives 0, with an exception set, if it fails.

inline int to_milliseconds(PyObject* seconds, void* out) {
  const double milliseconds = PyFloat_AsDouble(seconds) * 1e3;
  if (PyErr_Occurred() != nullptr) return 0;
  if (!(milliseconds >= 0)) {
    PyErr_SetString(PyExc_ValueError, "a time is negative, or not a number");
    return 0;
  }
  *static_cast<std::int64_t*>(out) =
      milliseconds < 1e18 ? std::llround(milliseconds) : TIDELOCK_FOREVER;
  return 1;
}

inline int to_unsigned(PyObject* number, void* out) {
  PyObject* index = PyNumber_Index(number);
  if (index == nullptr) return 0;
  *static_cast<std::uint64_t*>(out) = PyLong_AsUnsignedLongLong(index);
  Py_DECREF(index);
  return PyErr_Occurred() == nullptr ? 1 : 0;
}

inline int to_handle(PyObject* handle, void* out) {
  const auto read = [handle](const char* field, std::uint64_t& into) {
    PyObject* number = PyObject_GetAttrString(handle, field);
    const bool done = number != nullptr && to_unsigned(number, &into) != 0;
    Py_XDECREF(number);
    return done;
  };
  auto& result = *static_cast<tidelock_handle*>(out);
  std::uint64_t saved = 0;
  const bool done =
      read("token", result.token) && read("secret", result.secret) && read("saved", saved);
  result.saved = saved != 0;
  return done ? 1 : 0;
}

// The names are the tuple's, so that must outlive them.
inline int to_names(PyObject* tuple, void* out) {
  auto& names = *static_cast<std::vector<const char*>*>(out);
  for (Py_ssize_t i = 0; i < PyTuple_Size(tuple); ++i) {
    if (PyArg_Parse(PyTuple_GetItem(tuple, i), "s", &names.emplace_back()) == 0) return 0;
  }
  return PyErr_Occurred() == nullptr ? 1 : 0;
}

// The name is the tuple's, so that must outlive the condition.
inline int to_condition(PyObject* tuple, void* out) {
  if (tuple == Py_None) return 1;
  if (PyTuple_Check(tuple) == 0) {
    PyErr_SetString(PyExc_TypeError, "if_held must be a tuple of a name and a token");
    return 0;
  }
  auto& condition = *static_cast<tidelock_condition*>(out);
  return PyArg_ParseTuple(tuple, "sO&:if_held", &condition.name, to_unsigned, &condition.token);
}

// These give a new reference, or null with an exception set.

inline PyObject* from_nanoseconds(std::int64_t time) {
  return PyFloat_FromDouble(static_cast<double>(time) / 1e9);
}

inline double seconds_in(std::int64_t milliseconds) {
  return static_cast<double>(milliseconds) / 1e3;
}

// A message may quote a file's name, which can be any bytes.
inline PyObject* from_text(const char* text) {
  return PyUnicode_DecodeUTF8(text, static_cast<Py_ssize_t>(std::strlen(text)), "replace");
}

inline PyObject* from_handle(tidelock_handle handle) {
  return Py_BuildValue("KK", handle.token, handle.secret);
}

PyObject* list_of(std::size_t size, auto item_at) {
  PyObject* list = PyList_New(static_cast<Py_ssize_t>(size));
  for (std::size_t i = 0; list != nullptr && i < size; ++i) {
    PyObject* item = item_at(i);
    if (item == nullptr || PyList_SetItem(list, static_cast<Py_ssize_t>(i), item) != 0) {
      Py_CLEAR(list);
    }
  }
  return list;
}

inline PyObject* from_actor(const tidelock_actor& actor) {
  return Py_BuildValue("NNd", from_text(actor.principal), from_text(actor.host),
                       seconds_in(actor.unix_ms));
}

inline PyObject* from_waiter(const tidelock_waiter& waiter) {
  return Py_BuildValue("KN", waiter.place, from_actor(waiter.by));
}

inline PyObject* from_holder(const tidelock_holder& holder) {
  return Py_BuildValue("KdINNy#NN", holder.token, seconds_in(holder.remaining_ms), holder.limit,
                       PyBool_FromLong(holder.in_transfer), PyBool_FromLong(holder.revoked),
                       holder.value, holder.value_size, from_actor(holder.by),
                       PyBool_FromLong(holder.in_gang));
}

inline PyObject* from_name_info(const tidelock_name_info& info) {
  return Py_BuildValue(
      "sIINNN", info.name, info.holder_count, info.waiter_count,
      list_of(info.holders_size, [&](std::size_t i) { return from_holder(info.holders[i]); }),
      info.cordon == nullptr
          ? Py_NewRef(Py_None)
          : PyUnicode_DecodeUTF8(info.cordon, static_cast<Py_ssize_t>(info.cordon_size), "replace"),
      list_of(info.waiters_size, [&](std::size_t i) { return from_waiter(info.waiters[i]); }));
}

inline PyObject* gang_in(const tidelock_result& result) {
  const tidelock_gang& gang = result.gang;
  const auto member_at = [&](std::size_t i) {
    return Py_BuildValue("sK", gang.members[i].name, gang.members[i].token);
  };
  return Py_BuildValue("sKIN", gang.name, gang.token, gang.ready,
                       list_of(gang.members_size, member_at));
}

inline PyObject* from_change(const tidelock_change& change) {
  return Py_BuildValue("KisKKy#NN", change.revision, change.kind, change.name, change.token,
                       change.replaces, change.value, change.value_size, from_actor(change.by),
                       PyBool_FromLong(change.in_gang));
}

}  // namespace tidelock::python
