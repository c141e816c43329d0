// Memory that a pool's workers can read, however they were started.
//
// It is System V's, since Linux lets a process attach a segment that is marked for removal. So no
// crash leaks it, it takes no descriptor, and it needs no access to the owner's /proc.
#pragma once

#include <sys/shm.h>

#include <cerrno>
#include <cstdint>
#include <memory>
#include <optional>
#include <system_error>

#include "base/time.h"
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

// Where a time is: its nanoseconds are in that word, and its owner's serial number in the next.
struct Address {
  int segment = 0;
  unsigned word = 0;
  long long serial = 0;
};

// A time that another process sets. It stays readable though that process dies.
class SharedTime {
 public:
  explicit SharedTime(const Address& address)
      : address_(address),
        words_(static_cast<const long long*>(attach(address.segment, SHM_RDONLY)), ::shmdt) {
    if (!words_) throw std::system_error(errno, std::generic_category());
    // The id may have passed to a smaller segment since its owner died.
    if (shmid_ds status{}; ::shmctl(address.segment, IPC_STAT, &status) != 0 ||
                           std::size_t{address.word} + 1 >= status.shm_segsz / sizeof(long long)) {
      words_.reset();
    }
  }

  // Nothing once the time has been closed.
  [[nodiscard]] std::optional<Instant> read() const {
    if (!words_) return std::nullopt;
    const long long* pair = words_.get() + address_.word;
    const Instant time{Duration(__atomic_load_n(&pair[0], __ATOMIC_SEQ_CST))};
    if (__atomic_load_n(&pair[1], __ATOMIC_SEQ_CST) != address_.serial) return std::nullopt;
    return time;
  }

 private:
  Address address_;
  std::unique_ptr<const long long, int (*)(const void*)> words_;
};

// Gives the nanoseconds at an address, or None.
inline PyObject* read_time(PyObject*, PyObject* arguments) try {
  Address at;
  if (!parse(arguments, "iIL", &at.segment, &at.word, &at.serial)) return nullptr;
  if (const std::optional time = SharedTime(at).read()) {
    return PyLong_FromLongLong(time->time_since_epoch().count());
  }
  Py_RETURN_NONE;
} catch (const std::system_error& error) {
  errno = error.code().value();
  return PyErr_SetFromErrno(PyExc_OSError);
}

}  // namespace tidelock::python
