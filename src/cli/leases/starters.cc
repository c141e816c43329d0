#include "cli/leases/starters.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>
#include <string>

namespace tidelock::cli {
namespace {

// What /proc shows of a process. Whatever cannot be read is empty, as another user's files are.
class ProcEntry {
 public:
  explicit ProcEntry(pid_t pid) : pid_(pid), folder_("/proc/" + std::to_string(pid)) {
    const std::string stat = text_of("stat");
    std::istringstream fields(stat.substr(stat.rfind(')') + 1));
    std::string skip;
    fields >> skip >> parent_ >> group_ >> session_ >> skip >> skip >> flags_;
    constexpr int kFieldsBeforeStart = 12;
    for (int i = 0; i < kFieldsBeforeStart; ++i) fields >> skip;
    fields >> start_;
    std::istringstream line(text_of("cmdline"));
    for (std::string word; std::getline(line, word, '\0');) words_.push_back(word);
  }

  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] pid_t parent() const { return parent_; }
  [[nodiscard]] pid_t group() const { return group_; }
  [[nodiscard]] std::string output() const { return target_of("fd/1"); }
  [[nodiscard]] bool is_shell() const { return !words_.empty() && words_[0].ends_with("sh"); }
  [[nodiscard]] bool is_fork() const {
    constexpr unsigned kForkedWithoutExec = 0x40;  // The kernel's PF_FORKNOEXEC.
    return (flags_ & kForkedWithoutExec) != 0;
  }

  // A wrapper passes its output on to us. One that changes the user hides its files.
  [[nodiscard]] bool is_wrapper(const std::string& our_output) const {
    constexpr std::array kHidden{"su\n", "runuser\n", "sudo\n", "doas\n", "timeout\n"};
    return output() == our_output || std::ranges::count(kHidden, text_of("comm")) > 0;
  }

  // Whether this may pass the grant up to `parent`. A subshell has forked and run no program. Or it
  // has since become its last command, a filter of one of `pipes`, as in
  // `$(head -1 < <(tidelock ...))`. The command line is empty during that exec.
  [[nodiscard]] bool is_subshell_of(const ProcEntry& parent,
                                    const std::set<std::string>& pipes) const {
    if (is_fork()) return true;
    if (is_shell()) return false;
    if (words_.empty() || pipes.contains(target_of("fd/0"))) return true;
    if (target_of("exe").empty()) return parent.is_shell();
    return std::ranges::any_of(words_, [&](const std::string& word) {
      const std::size_t at = word.rfind("/fd/");
      return at != word.npos && pipes.contains(target_of(word.substr(at + 1)));
    });
  }

  // A process is in the session of the one that started it, unless it has begun its own.
  [[nodiscard]] bool was_adopted_by(const ProcEntry& parent) const {
    return parent.session_ >= 0 && session_ != parent.session_ && session_ != pid_;
  }

  // The processes of its session that are no younger than it.
  [[nodiscard]] std::vector<ProcEntry> elders() const {
    std::vector<ProcEntry> found;
    std::error_code ignored;
    for (const auto& folder : std::filesystem::directory_iterator("/proc", ignored)) {
      pid_t pid = 0;
      if (!(std::istringstream(folder.path().filename()) >> pid) || pid == pid_) continue;
      ProcEntry other(pid);
      if (other.session_ == session_ && other.start_ <= start_) found.push_back(std::move(other));
    }
    return found;
  }

  [[nodiscard]] bool runs_the_program_of(const ProcEntry& other) const {
    return target_of("exe") == other.target_of("exe");
  }

 private:
  [[nodiscard]] std::string text_of(const char* file) const {
    return (std::ostringstream() << std::ifstream(folder_ / file).rdbuf()).str();
  }
  // Unlike stat(), this never waits for the target's filesystem.
  [[nodiscard]] std::string target_of(const std::string& link) const {
    std::error_code ignored;
    return read_symlink(folder_ / link, ignored);
  }

  pid_t pid_;
  std::filesystem::path folder_;
  pid_t parent_ = 0;
  pid_t group_ = -1;
  pid_t session_ = -1;
  unsigned flags_ = 0;
  std::uint64_t start_ = 0;
  std::vector<std::string> words_;
};

// The line of ancestors is broken above `orphan`. Its program is then among its elders: those of
// its job, if a program leads that, and otherwise those of its session.
std::vector<pid_t> possible_starters_of(const ProcEntry& orphan, const ProcEntry& self) {
  std::vector<ProcEntry> elders = orphan.elders();
  // Two orphaned holders of one script must not wait for each other.
  std::erase_if(elders, [&](const ProcEntry& elder) {
    return elder.is_wrapper(self.output()) || elder.runs_the_program_of(self);
  });
  const auto leader = std::ranges::find(elders, orphan.group(), &ProcEntry::pid);
  const bool job_is_a_program =
      leader != elders.end() &&
      !leader->is_subshell_of(ProcEntry(leader->parent()), {self.output()});
  std::vector<pid_t> pids;
  for (const ProcEntry& elder : elders) {
    if (!job_is_a_program || elder.group() == orphan.group()) pids.push_back(elder.pid());
  }
  return pids;
}

// Returns nothing if the line of ancestors changed meanwhile.
std::optional<std::vector<pid_t>> starters_in_proc() {
  const ProcEntry self(::getpid());
  std::set<std::string> pipes{self.output()};  // The grant may pass through any of them.
  std::vector<pid_t> pids;
  for (ProcEntry process = self;;) {
    ProcEntry parent(process.parent());
    // If that parent has just exited, its entry says nothing.
    if (ProcEntry(process.pid()).parent() != parent.pid()) return std::nullopt;
    const bool is_wrapper = process.is_wrapper(self.output());
    if (!is_wrapper) pids.push_back(process.pid());
    if (process.was_adopted_by(parent) &&
        (is_wrapper || (process.is_fork() && process.is_shell()))) {
      std::ranges::copy(possible_starters_of(process, self), std::back_inserter(pids));
      return pids;
    }
    if (!is_wrapper && !process.is_subshell_of(parent, pipes)) return pids;
    if (parent.pid() == 0) return std::vector<pid_t>{};
    if (process.output().starts_with("pipe:")) pipes.insert(process.output());
    process = std::move(parent);
  }
}

}  // namespace

std::vector<server::Process> find_starters() {
  // The /proc of another PID namespace has other processes under our ids.
  std::error_code ignored;
  const bool has_proc =
      std::filesystem::read_symlink("/proc/self", ignored) == std::to_string(::getpid());
  std::optional<std::vector<pid_t>> pids;
  if (!has_proc) pids = std::vector{::getppid()};
  while (!pids) pids = starters_in_proc();
  std::vector<server::Process> starters;
  for (const pid_t pid : *pids) {
    if (auto process = server::Process::adopt(pid)) starters.push_back(std::move(*process));
  }
  return starters;
}

}  // namespace tidelock::cli
