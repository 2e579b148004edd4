// What `framelock backup` and `framelock restore` ask of routers. A desk carries it, and reads only the
// envelope. Any question may be repeated.
#pragma once

#include "access/grant.h"
#include "access/pages.h"
#include "as_run/volume.h"
#include "schedule/store.h"
#include "wire/signature.h"

namespace framelock::backup {

/// Topic::kBackup, both ways, and the body of `POST /v1/backup`.
struct Envelope {
  Id router{};
  std::uint64_t number = 0;  ///< The desk's. An answer has its question's.
  Buffer contents;           ///< A Question or an Answer.
};

/// Asks for `seats`, `stored` and `tokens`.
struct Survey {};
struct ScheduleQuestion {
  Id production{};
};
struct IndexQuestion {};

/// A part of a backup, for a router to add to what it has.
struct Parcel {
  std::string purpose =
      "framelock restore";  ///< So that nothing else which the key has signed passes for one.
  ShowId show{};
  std::map<Id, schedule::Stored> schedules;
  Volumes volumes;
  std::vector<AsRun> rows;
  std::map<std::string, PageBook> pages;
  TokenTable tokens;
};

struct SignedParcel {
  Buffer parcel;
  Signature signature{};  ///< By the show's key.
};

using Question = std::variant<Survey, ScheduleQuestion, IndexQuestion, RowRange, PageCursor, SignedParcel>;

/// It has only what was asked for.
struct Answer {
  std::map<Id, std::array<Id, 3>> seats;  ///< By production, as far as the router knows.
  std::set<Id> stored;                    ///< The productions of which it has a schedule.
  TokenTable tokens;
  schedule::Stored schedule;
  LogIndex index;
  std::vector<AsRun> rows;
  PageCopies pages;
  std::string refusal;  ///< Why it has not taken a parcel.
};

}  // namespace framelock::backup
