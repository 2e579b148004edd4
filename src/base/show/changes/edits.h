// Which version last changed each part of the show's file, so that a file which was edited from an earlier
// one undoes nothing unasked. docs/internals/catalogue.md explains it.
#pragma once

#include "show/changes/version.h"

namespace framelock {

/// What the author of a file is known to have seen.
struct SeenEdits {
  std::uint64_t text = 1;  ///< Every edit of the text up to this version.
  /// Likewise of the stills' pictures. They are other files, so a mark in the text says nothing of them.
  std::uint64_t stills = 1;
};

/// Those of `from`, with `edit` for each setting, comment and picture in which `to` differs.
Edits edits_after(const ShowFile& from, const ShowFile& to, const Edit& edit);

/// The version that brought the file. Later ones may have the same file.
std::uint64_t last_edited_in(const ShowFile& file);

/// A sentence for each of those differences that would overwrite an edit which the author has not seen.
std::vector<std::string> undone_edits(const ShowFile& from, const ShowFile& to, const Edit& edit,
                                      const SeenEdits& seen);

}  // namespace framelock
