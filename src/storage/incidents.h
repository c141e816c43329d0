// A read error may pass, so a start that sets files aside can be undone. It first notes the
// incident in a file. A later start that finds the earlier files whole goes back to them, unless
// the disk has been verified since. The runs between were lost and gave no vote, so they are then
// like runs on a wrong directory. Two rules keep the earlier files apart from the later:
//
// 1. Every later file has a higher number than every earlier one, even one that cannot be read. So
//    no earlier segment can hide the verdict. The floor between them is kept in a file's name,
//    which no read error can hide.
// 2. A lost disk overwrites no segment from below the floor.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "storage/inventory.h"

namespace tidelock::storage {

struct Incident {
  SegmentNumber newest;           // Of the segments that could be read.
  SegmentNumber last_segment;     // Higher numbers were written after the incident.
  SnapshotNumber last_snapshot;   // Likewise.
  std::vector<std::string> kept;  // The names that the unusable files get.
  std::optional<Marker> marker;   // It may show them to be an old copy, and a reboot erases it.
};

// The files from before an incident, and the marker of that time.
struct EarlierFiles {
  Inventory inventory;
  std::optional<Marker> marker;
};

class Incidents {
 public:
  using Judge = std::function<bool(const Inventory&, const std::optional<Marker>&)>;

  Incidents(Disk& disk, const Owner& owner);

  // Goes back to the files from before an incident, if `is_sound` says so of them. After a crash at
  // any point, the disk is either still lost or has gone back, and this can be done again.
  void reconsider(const Judge& is_sound);
  // Those of the oldest incident to which the disk could go back, if they were sound.
  [[nodiscard]] std::optional<EarlierFiles> earlier_files();
  // Durably, before anything else is written. It raises the floor.
  [[nodiscard]] Incident note(const Inventory& found, const std::vector<std::string>& unusable);
  // New segments and snapshots are numbered above this. Zero until the first incident.
  [[nodiscard]] std::uint64_t floor() const { return floor_; }
  // The former names of the files that are kept. No other segment may take one.
  [[nodiscard]] std::vector<std::string> reserved() const;

  // Makes every incident final, even one whose note cannot be read. Waits for the disk. Returns
  // whether there was any.
  static bool close_all(Disk& disk);

 private:
  struct Note {
    std::string file;
    Incident incident;
  };

  void go_back(const Incident& incident, const Inventory& all);
  void close_first(std::size_t count);
  void raise_floor(std::uint64_t floor);

  Disk& disk_;
  Owner owner_;
  std::vector<Note> notes_;  // Oldest first.
  bool unreadable_ = false;  // Some note is missing from those.
  std::uint64_t floor_ = 0;
};

}  // namespace tidelock::storage
