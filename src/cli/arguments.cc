#include "cli/arguments.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <vector>

namespace tidelock::cli {
namespace {

[[noreturn]] void refuse(const std::string& why) { throw CLI::ValidationError(why); }

bool has_type(const CLI::Option& option, std::initializer_list<std::string_view> types) {
  const std::string type = option.get_type_name();  // With its checks, after a colon.
  return std::ranges::count(types, type.substr(0, type.find(':'))) > 0;
}

bool looks_like_flag(std::string_view word) { return word.size() > 1 && word.front() == '-'; }

// Without leading zeros, which CLI11 would take for octal.
template <class Number>
std::string decimal(const std::string& name, const std::string& word) {
  Number number{};
  const char* end = word.data() + word.size();
  const auto [stop, error] = std::from_chars(word.data(), end, number);
  if (error != std::errc{} || stop != end || !(absl::ascii_isdigit(word[0]) || word[0] == '.')) {
    refuse(fmt::format("{}: {} is not a decimal number that it can take", name, word));
  }
  return fmt::format("{}", number);
}

// `name` is what the user called it.
void give(CLI::Option& option, const std::string& name, std::string word) {
  if (word.empty() && !has_type(option, {kPrefix, kValue, kCommand})) refuse(name + " is empty");
  if (has_type(option, {"UINT", "INT", "N", "INDEX", "REVISION"}) ||
      (has_type(option, {"N|unlimited"}) && word != "unlimited")) {
    word = decimal<std::uint64_t>(name, word);
  } else if (has_type(option, {"FLOAT", "UNIX_SECONDS"})) {
    word = decimal<double>(name, word);
  }
  option.allow_extra_args(false)->add_result(std::move(word));  // Or it would split [a,b].
}

// Returns how many words it took.
std::size_t read_flag(CLI::App& command, std::span<const std::string> words) {
  const std::size_t equals = words[0].find('=');
  const bool joined = equals != std::string::npos;
  const std::string name = words[0].substr(0, equals);
  CLI::Option* option = command.get_option_no_throw(name);
  if (option == nullptr) refuse(fmt::format("{} has no flag {}", command.get_name(), name));
  if (option == command.get_help_ptr()) refuse(name + " goes with no other argument");

  if (option->get_items_expected_max() == 0) {
    if (joined) refuse(name + " takes no value");
    option->add_result(option->get_flag_value(option->get_single_name(), ""));
    return 1;
  }
  if (joined) {
    // With an unset variable, --admin=$PREFIX would grant everything.
    if (equals + 1 == words[0].size() && has_type(*option, {kPrefix})) {
      refuse(fmt::format("{0} needs a prefix; for all names, write {0} ''", name));
    }
    give(*option, name, words[0].substr(equals + 1));
    return 1;
  }
  // An unset variable leaves a flag in front of the next one.
  if (words.size() < 2 || looks_like_flag(words[1])) {
    refuse(fmt::format("{0} needs a value; if that begins with -, write {0}=VALUE", name));
  }
  give(*option, name, words[1]);
  return 2;
}

void read_operand(CLI::App& command, const std::string& word, bool after_dashes) {
  const auto is_command = [](const CLI::Option* option) { return has_type(*option, {kCommand}); };
  const std::vector<CLI::Option*> options = command.get_options();
  const bool runs_one = std::ranges::any_of(options, is_command);
  for (CLI::Option* option : options) {
    if (!option->get_positional() || is_command(option) != (runs_one && after_dashes)) continue;
    if (std::cmp_less(option->count(), option->get_items_expected_max())) {
      return give(*option, option->get_name(), word);
    }
  }
  refuse(runs_one ? "put -- before the command, or its flags would be taken for ours"
                  : fmt::format("the argument \"{}\" was not expected", word));
}

}  // namespace

void read_arguments(CLI::App& command, std::span<const std::string> words) {
  for (bool after_dashes = false; !words.empty();) {
    std::size_t taken = 1;
    if (after_dashes || !looks_like_flag(words[0])) {
      read_operand(command, words[0], after_dashes);
    } else if (words[0] == "--") {
      after_dashes = true;
    } else {
      taken = read_flag(command, words);
    }
    words = words.subspan(taken);
  }
  for (CLI::Option* option : command.get_options()) {
    const std::string variable = option->get_envname();
    const char* word = variable.empty() ? nullptr : std::getenv(variable.c_str());
    if (word != nullptr && option->count() == 0) give(*option, variable, word);
  }
  command.parse(std::vector<std::string>{});  // Converts and checks what the options were given.
}

}  // namespace tidelock::cli
