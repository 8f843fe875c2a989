// Detects an outdated copy of the archive by the manifests that it lacks.
#pragma once

#include <deque>

#include "server/exporter/core/context.h"

namespace haul::exporter {

// A key is empty if there is none.
struct NewestManifests {
  std::string recorded_key;  // The highest one that a local record names.
  std::string object_key;    // With RecordScope::kWithObject, the object of that record.
  // The highest ones in Context::former_target, ascending. During a rolling move, `recorded_key`
  // may have been written to the new target, and two members may write the same key to both.
  // If the former target is unreadable, this is the last one that this server has written.
  std::deque<std::string> former_keys;
};

enum class RecordScope : std::uint8_t { kAll, kWithObject };

// Reads every local record.
void find_newest_manifests(Context& context, RecordScope scope, Callback<NewestManifests> callback);

// The key of one of `manifests` that the target lacks; empty if there is none. A key is not
// required if a marker covers it, nor is `recorded_key` if the target has `object_key`.
void find_missing_manifest(Context& context, NewestManifests manifests,
                           Callback<std::string> callback);

// True if the target has a marker that covers the manifest `manifest_key`.
void find_loss_marker(Context& context, const std::string& manifest_key, Callback<bool> callback);

// Writes a marker: the operator has accepted that the target lacks manifests up to those of
// `manifests`. Later copies of the archive inherit it, and new disks find it.
void write_loss_marker(Context& context, const NewestManifests& manifests, Callback<> callback);

}  // namespace haul::exporter
