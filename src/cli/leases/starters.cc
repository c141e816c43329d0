#include "cli/leases/starters.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>

namespace tidelock::cli {
namespace {

// What /proc shows of a process. Whatever cannot be read is empty.
class ProcEntry {
 public:
  explicit ProcEntry(pid_t pid) : folder_("/proc/" + std::to_string(pid)) {
    const std::string stat = text_of("stat");
    std::string skip;
    std::istringstream(stat.substr(stat.rfind(')') + 1)) >> skip >> parent_ >> skip >> skip >>
        skip >> skip >> flags_;
  }

  [[nodiscard]] pid_t parent() const { return parent_; }
  [[nodiscard]] std::string output() const { return target_of("fd/1"); }

  // A subshell has forked and run no program. Or it has since become its last command, a filter of
  // `pipe`, as in `$(head -1 < <(tidelock ...))`. The command line is empty during that exec.
  [[nodiscard]] bool is_subshell(const std::string& pipe) const {
    constexpr unsigned kForkedWithoutExec = 0x40;  // The kernel's PF_FORKNOEXEC.
    if ((flags_ & kForkedWithoutExec) != 0) return true;
    if (target_of("exe").ends_with("sh")) return false;
    const std::string words = text_of("cmdline");
    return target_of("fd/0") == pipe || words.empty() || words.find("/fd/") != words.npos;
  }

 private:
  [[nodiscard]] std::string text_of(const char* file) const {
    return (std::ostringstream() << std::ifstream(folder_ / file).rdbuf()).str();
  }
  // Unlike stat(), this never waits for the target's filesystem.
  [[nodiscard]] std::string target_of(const char* link) const {
    std::error_code ignored;
    return read_symlink(folder_ / link, ignored);
  }

  std::filesystem::path folder_;
  pid_t parent_ = 0;
  unsigned flags_ = 0;
};

}  // namespace

std::vector<server::Process> find_starters() {
  // The /proc of another PID namespace has other processes under our ids.
  std::error_code ignored;
  const bool has_proc =
      std::filesystem::read_symlink("/proc/self", ignored) == std::to_string(::getpid());
  const std::string output = ProcEntry(::getpid()).output();
  std::vector<server::Process> starters;
  for (pid_t pid = ::getppid(); std::optional process = server::Process::adopt(pid);) {
    const ProcEntry ancestor(pid);
    if (!has_proc || ancestor.output() != output) {
      starters.push_back(std::move(*process));
      if (!has_proc || !ancestor.is_subshell(output)) return starters;
    }
    pid = ancestor.parent();
  }
  return {};
}

}  // namespace tidelock::cli
