#pragma once

#include "admin/changes/reconfiguration.h"
#include "cli/output.h"

namespace tidelock::cli {

// Runs a command that changes the ClusterConfig, and gives each kind of failure its exit code.
Exit run_change(const Options& options, auto change) {
  using enum server::ChangeFailed::Kind;
  try {
    return change();
  } catch (const server::ChangeFailed& failure) {
    if (failure.kind() == kRefused) return fail(options, Exit::kRefused, failure.what());
    return fail(options, failure.kind() == kUnknown ? Exit::kUnknown : Exit::kUnavailable,
                failure.what());
  }
}

}  // namespace tidelock::cli
