#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "leases/operations/operations.h"
#include "trail/files.h"
#include "trail/lines.h"

namespace tidelock::trail {

// The cluster, as a Recorder reads it.
class Source {
 public:
  virtual ~Source() = default;

  virtual Result<leases::Actions> actions(std::uint64_t after) = 0;
  // The cluster key's actions that actions() no longer gives. Cluster version 2 has none.
  virtual Result<leases::Actions> older_actions(std::uint64_t after) = 0;
  // If there are none yet and it `may_wait`, it waits a moment for some.
  virtual Result<Changes> changes(Revision after, bool may_wait) = 0;
  // A revision that covers every change that the requests up to `through` cause. There is none yet
  // while the cluster owes some, as those of a gang's members.
  virtual Result<std::optional<Revision>> revision_covering(Revision through) = 0;
  virtual Result<Page> names(const std::string& after) = 0;  // With all their holders.
};

struct Retention {
  std::uint64_t file_bytes = 256 << 20;
  std::uint64_t total_bytes = std::uint64_t{16} << 30;
};

// Follows a cluster's changes and its operators' actions into a directory, from wherever the last
// Recorder there stopped. So that the files also show the leases that never change, it lists all
// holders at first, after each gap, and before the last listing would be deleted.
class Recorder {
 public:
  Recorder(Source& source, const Path& directory, const std::string& prefix, Retention retention);

  // Reads once from each part of the source. After a failure it may be called again.
  [[nodiscard]] std::optional<Failure> step();
  void finish();  // Notes the progress, and syncs.

  // Whether the last step got everything that had happened when it began.
  [[nodiscard]] bool caught_up() const { return caught_up_; }
  [[nodiscard]] std::uint64_t gaps() const { return gaps_; }  // That this Recorder has marked.
  [[nodiscard]] const Progress& progress() const { return progress_; }

 private:
  struct Listing {
    std::uint64_t first_file = 0;
    std::string after;
    bool has_all = false;
    Revision ends_at = std::numeric_limits<Revision>::max();
  };
  // What is known of the actions between the last one in the files and a page's first.
  struct Missed {
    std::vector<leases::Action> older;  // The cluster key's first few.
    bool follows_a_gap = false;         // The files have none yet, and some may be missing.
  };
  // A change that was put off has the date of its cause. So the trail is whole up to `time` only
  // once it has all that the requests up to the revision `through` cause.
  struct Milestone {
    WallTime time;
    Revision through = 0;
    std::optional<Revision> covered_by;
  };

  void resume();
  [[nodiscard]] std::optional<Failure> read_all();
  [[nodiscard]] Result<Missed> read_missed(const leases::Actions& page);
  void add_actions(const std::vector<leases::Action>& actions);
  void mark_gap_in_actions();
  [[nodiscard]] std::optional<Failure> read_changes(const leases::Actions& present, bool may_wait);
  [[nodiscard]] std::optional<Failure> advance_time(WallTime read_up_to);
  [[nodiscard]] std::optional<Failure> pass_milestone();
  [[nodiscard]] std::optional<Failure> read_names();
  void end_listing_after(Revision newest);
  void mark(std::string_view kind, WallTime gap_from = {});
  void begin_file();
  void check_listing();
  void flush();

  Source& source_;
  Retention retention_;
  FileWriter files_;
  Progress progress_;
  bool has_begun_ = false;  // So `progress_` has a revision.
  bool caught_up_ = false;
  bool listing_due_ = false;
  std::optional<Listing> listing_;
  std::optional<Milestone> milestone_;
  WallTime synced_at_;
  std::uint64_t gaps_ = 0;
  std::string lines_;  // Yet to be written.
};

}  // namespace tidelock::trail
