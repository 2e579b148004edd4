#pragma once

#include <initializer_list>

#include "drill/file/drill.h"

namespace framelock::drill {

/// What `do` may say. "restart" is a row of gentle kills.
inline const std::initializer_list<std::pair<std::string_view, EventKind>> kEventNames{
    {"jitter", EventKind::kJitter},
    {"delay", EventKind::kDelay},
    {"loss", EventKind::kLoss},
    {"cut", EventKind::kCut},
    {"duplicate", EventKind::kDuplicate},
    {"corrupt", EventKind::kCorrupt},
    {"limit", EventKind::kLimit},
    {"kill", EventKind::kKill},
    {"restart", EventKind::kKill},
    {"pause", EventKind::kPause},
    {"isolate", EventKind::kIsolate},
    {"slow_disk", EventKind::kSlowDisk},
    {"slow_threads", EventKind::kSlowThreads},
    {"clock_step", EventKind::kClockStep},
    {"full_disk", EventKind::kFullDisk},
    {"replay", EventKind::kReplay},
    {"forge", EventKind::kForge},
    {"twin", EventKind::kTwin},
    {"move", EventKind::kMove},
    {"add_camera", EventKind::kAddCamera},
    {"remove_camera", EventKind::kRemoveCamera},
    {"add_output", EventKind::kAddOutput},
    {"remove_output", EventKind::kRemoveOutput},
    {"add_venue", EventKind::kAddVenue},
    {"remove_venue", EventKind::kRemoveVenue},
    {"add_hub", EventKind::kAddHub},
    {"remove_hub", EventKind::kRemoveHub},
    {"add_production", EventKind::kAddProduction},
    {"remove_production", EventKind::kRemoveProduction},
    {"set_carriers", EventKind::kSetCarriers},
    {"move_production", EventKind::kMoveProduction},
    {"set_delay", EventKind::kSetDelay},
    {"camera_off", EventKind::kCameraOff},
    {"burst", EventKind::kBurst},
    {"finish_upgrade", EventKind::kFinishUpgrade}};

inline std::string_view name_of(EventKind kind) {
  return std::ranges::find(kEventNames, kind, [](const auto& entry) { return entry.second; })->first;
}

}  // namespace framelock::drill
