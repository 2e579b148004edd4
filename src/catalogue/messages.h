// What nodes say to each other about versions of the show.
#pragma once

#include "catalogue/apply_answer.h"
#include "catalogue/era.h"
#include "catalogue/parts.h"

namespace framelock {

/// Topic::kVersionRequest. A router answers with the VersionListing of its newest, as Topic::kVersion.
struct VersionRequest {};

/// Topic::kPartRequest.
struct PartRequest {
  PartName part;
  std::uint64_t offset = 0;

  bool operator==(const PartRequest&) const = default;
};

/// Topic::kPart.
struct PartPiece {
  PartRequest request;
  Buffer bytes;
};

/// Topic::kApply. It is repeated until it is answered, and the catalogue's routers fetch the file's parts
/// from the sender.
struct ApplyRequest {
  FileListing file;

  std::uint64_t follows() const { return file.approval.follows; }
};

/// Topic::kApplyAnswer.
struct ApplyReply {
  FileKey file{};
  ApplyAnswer answer;       ///< Without frames.
  bool is_pending = false;  ///< There is no answer yet, since productions are still being asked.
};

inline constexpr std::string_view kNotSigned = "the file is not signed with this show's key";

/// Topic::kFounding. It is repeated, and gains each of its last two members in turn.
struct FoundingRequest {
  ApplyRequest file;
  ShowTime time;
  bool is_agreed = false;  ///< Enough routers are ready, so each is to take the file and draw a ticket.
  std::optional<Era> era;

  VersionListing version(ShowId show) const {
    return {
        .show = show, .number = version_after_order(file.follows()), .file = file.file, .applied_at = time};
  }
};

/// How a file compares with the one that a router last ran under an earlier release.
enum class LastRun : std::uint8_t { kUnknown, kKept, kTakenFrom };

/// Topic::kFoundingAnswer. Without an answer, the router is ready.
struct FoundingReply {
  FileKey file{};
  std::optional<ApplyAnswer> answer;
  Ticket ticket{};
  LastRun last_run = LastRun::kUnknown;
};

/// Topic::kEraRequest. A router repeats it while it is out of a production's schedule.
struct EraRequest {
  Id production{};
  std::uint64_t added = 0;      ///< As in Production.
  std::uint64_t era = 0;        ///< The latest that it has heard of.
  std::uint64_t drawn_for = 0;  ///< The latest for which it has drawn a ticket.
  Ticket ticket{};              ///< That one, once it is on disk.
  bool is_ordered = false;      ///< An engineer has ordered a start since `era`.
  Id survivor{};                ///< As in that StartOrder.
  std::uint64_t has_won = 0;    ///< The voters have shut out the eras before this one.
};

/// Topic::kEra.
struct EraReply {
  Id production{};
  Era era;                   ///< The latest on record. Its number is zero if there is none.
  std::uint64_t called = 0;  ///< The one for which tickets are wanted, if any.
  bool wants_bid = false;    ///< That era lacks only the voters' promise.
};

/// Topic::kAdoptionRequest.
struct AdoptionRequest {};

/// What two of a production's disks say of the last version that it has adopted.
struct Adopted {
  std::uint64_t version = 0;
  FrameNumber frame = 0;                ///< The first that is made by that version's file.
  std::vector<std::string> objections;  ///< To the file that it proposes, if any.
};

/// Topic::kAdoption.
struct AdoptionReply {
  std::map<Id, Adopted> productions;
  /// Those that wait for a newer version to reach a node, while it is on its way there.
  std::set<Id> held_up;
};

}  // namespace framelock
