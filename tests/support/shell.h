#pragma once

#include <sys/wait.h>

#include <csignal>
#include <cstdio>
#include <string>
#include <utility>

namespace tidelock::support {

// A shell command that runs beside the test. With `exec`, pid() is that of the program.
class Shell {
 public:
  explicit Shell(const std::string& command)
      : out_(::popen(("echo $$; " + command).c_str(), "r")), pid_(std::stoi(line())) {}
  Shell(const Shell&) = delete;
  ~Shell() {
    if (out_ == nullptr) return;
    signal(SIGKILL);
    exit_code();
  }

  [[nodiscard]] pid_t pid() const { return pid_; }
  void signal(int number) const { ::kill(pid_, number); }

  std::string line() { return read_until('\n'); }
  std::string rest() { return read_until(EOF); }
  int exit_code() {
    const int status = ::pclose(std::exchange(out_, nullptr));
    return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }

 private:
  std::string read_until(int end) {
    std::string text;
    for (int c = 0; (c = std::fgetc(out_)) != EOF && c != end;) text += static_cast<char>(c);
    return text;
  }

  std::FILE* out_;
  pid_t pid_;
};

}  // namespace tidelock::support
