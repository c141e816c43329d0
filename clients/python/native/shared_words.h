// Memory that a pool's workers can read, however they were started.
//
// It is System V's, since Linux lets a process attach a segment that is marked for removal. So no
// crash leaks it, it takes no descriptor, and it needs no access to the owner's /proc.
#pragma once

#include <sys/shm.h>

#include <cstdint>

#include "box.h"

namespace tidelock::python {

inline void* attach(int segment, int flags) {
  void* memory = ::shmat(segment, nullptr, flags);
  return reinterpret_cast<std::intptr_t>(memory) != -1 ? memory : nullptr;
}

// Gives the id of a zeroed segment and a view of it. It lasts as long as this process.
inline PyObject* new_segment(PyObject*, PyObject* argument) {
  Py_ssize_t size = 0;
  if (PyArg_Parse(argument, "n", &size) == 0) return nullptr;
  const int segment = ::shmget(IPC_PRIVATE, size, 0644);  // A worker may have changed its user.
  void* memory = segment >= 0 ? attach(segment, 0) : nullptr;
  if (memory == nullptr) PyErr_SetFromErrno(PyExc_OSError);
  if (segment >= 0) ::shmctl(segment, IPC_RMID, nullptr);
  if (memory == nullptr) return nullptr;
  return Py_BuildValue("iN", segment,
                       PyMemoryView_FromMemory(static_cast<char*>(memory), size, PyBUF_WRITE));
}

// Gives the word at an index and the next one, which is read later.
inline PyObject* read_pair(PyObject*, PyObject* arguments) {
  int segment = 0;
  unsigned index = 0;
  if (!parse(arguments, "iI", &segment, &index)) return nullptr;
  const auto* words = static_cast<const long long*>(attach(segment, SHM_RDONLY));
  if (words == nullptr) return PyErr_SetFromErrno(PyExc_OSError);
  long long first = 0;
  long long second = 0;
  // The id may have passed to a smaller segment since its owner died.
  if (shmid_ds status{}; ::shmctl(segment, IPC_STAT, &status) == 0 &&
                         std::size_t{index} + 1 < status.shm_segsz / sizeof *words) {
    first = __atomic_load_n(&words[index], __ATOMIC_SEQ_CST);
    second = __atomic_load_n(&words[index + 1], __ATOMIC_SEQ_CST);
  }
  ::shmdt(words);
  return Py_BuildValue("LL", first, second);
}

}  // namespace tidelock::python
