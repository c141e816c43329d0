#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "storage/disk.h"
#include "storage/layout.h"

namespace tidelock::storage {

// The WAL's spare files. A sync is quick only if it overwrites blocks that have been written
// before, so files are reused, and new ones are filled with zeros ahead of need.
class SegmentPool {
 public:
  // `files` are all the WAL's files. None is spare until it is offered.
  SegmentPool(Disk& disk, const Layout& layout, std::vector<std::string> files);

  void offer(const std::string& file);  // Found unused at start-up, and perhaps not full size.
  void give_back(std::string file);
  // None of these files becomes spare until release().
  void protect(std::vector<std::string> files) { protected_ = std::move(files); }
  void release();
  [[nodiscard]] const std::deque<std::string>& spares() const { return spare_; }
  [[nodiscard]] std::uint64_t bytes() const { return files_.size() * layout_.segment_bytes; }
  // A spare file; or, rather than wait for one, a new name.
  [[nodiscard]] std::string take();
  // Gives a file its full size at once, waiting for the disk.
  void fill_now(const std::string& file);

  void poll(double scale);  // See Layout::scale_for().

 private:
  struct Filling {
    std::string file;
    std::uint64_t size = 0;  // Once all that was submitted is done.
  };

  [[nodiscard]] bool wants_more(double scale) const;
  [[nodiscard]] std::string new_name();
  [[nodiscard]] DiskWrite next_zeros(Filling& filling, std::size_t most) const;
  [[nodiscard]] Filling as_found(const std::string& file) const;

  Disk& disk_;
  Layout layout_;
  std::vector<std::string> files_;
  std::deque<std::string> spare_;
  std::vector<std::string> protected_;
  std::vector<std::string> held_back_;  // Protected, and no longer in use.
  std::deque<Filling> unfilled_;
  Ticket submitted_;
  std::size_t taken_ = 0;
};

}  // namespace tidelock::storage
