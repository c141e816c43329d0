// One rule for the arguments of every command: a word is passed on byte for byte or refused, and a
// number is decimal.
//
// CLI11 holds the declarations, checks them and prints the help. It does not read the words, since
// it guesses: it splits [a,b], takes 010 for 8, and gives `--flag=` the next word.
#pragma once

#include <CLI/App.hpp>
#include <span>
#include <string>

namespace tidelock::cli {

// An option's type name says what it takes, and only these take an empty word. A number with a
// type name of its own must be listed in arguments.cc.
inline constexpr const char* kPrefix = "PREFIX";
inline constexpr const char* kValue = "VALUE";
inline constexpr const char* kCommand = "COMMAND";  // All the words after `--`, and no others.

// Gives the words, and then the environment, to the command's options. Throws CLI::ParseError.
void read_arguments(CLI::App& command, std::span<const std::string> words);

}  // namespace tidelock::cli
