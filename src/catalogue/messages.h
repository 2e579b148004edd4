// What nodes say to each other about versions of the show.
#pragma once

#include <variant>

#include "catalogue/apply_answer.h"
#include "catalogue/parts.h"

namespace framelock {

/// Topic::kVersionRequest. A router answers with the VersionListing of its newest, as Topic::kVersion.
struct VersionRequest {};

/// Topic::kPartRequest.
struct PartRequest {
  PartName part;
  std::uint64_t offset = 0;
};

/// Topic::kPart.
struct PartPiece {
  PartRequest request;
  Buffer bytes;
};

/// Topic::kApply. It is repeated until it is answered, and the catalogue's routers fetch the file's parts
/// from the sender.
struct ApplyRequest {
  std::uint64_t follows = 0;
  Digest digest{};
  FileListing file;
};

/// Topic::kApplyAnswer.
struct ApplyReply {
  FileKey file{};
  ApplyAnswer answer;  ///< Without frames.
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
};

}  // namespace framelock
