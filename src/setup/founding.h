// A show is founded once: its first version goes to routers that have none. An empty store never means a
// first start, so a note beside the show's key says whether that has happened.
#pragma once

#include "show/show_key.h"
#include "show/version.h"

namespace framelock {

/// Version 0, on which a node that has no other can reach the routers. It has no stills.
Version provisional_version(const std::filesystem::path& file, const ShowIdentity& show,
                            const NameService& names = ask_briefly);

/// By the notes beside the key. Both are false where there is no key.
bool is_founded(const std::filesystem::path& secrets);
bool is_being_founded(const std::filesystem::path& secrets);

/// The file of version 1, signed. The first call notes it beside the key, and later ones give the same, so a
/// founding that was interrupted resumes. Throws an InputError if the note cannot be written.
ShowFile begin_founding(const std::filesystem::path& file, const std::filesystem::path& secrets,
                        const ShowKey& key, const std::string& by, const NameService& names = ask_briefly);
/// A router has refused that file, so none has taken it, and the next try may be with another.
void abandon_founding(const std::filesystem::path& secrets);
/// The routers have a version. Throws an InputError if that cannot be noted.
void finish_founding(const std::filesystem::path& secrets);

/// As Show::token_series, for version 1. A folder's first show takes the tokens of earlier releases, which
/// had no series. A later show takes none of an earlier one's.
std::uint64_t first_token_series(const std::filesystem::path& secrets, ShowId show);

/// Draws a new id, key and bundles, for a show that is yet to be founded. The old ones are kept, under the
/// old id.
ShowKey become_another_show(const Show& show);
/// If the bundles are again those of a release that had no versions, the show has gone back to it. Nodes may
/// still hold versions from the first upgrade, so the next gets another show's key. Returns whether it did.
bool give_up_undone_upgrade(const Show& show);

/// Draws a new key for the show that the folder's bundles name, in place of one that is lost or stolen.
void replace_show_key(const Show& show);

}  // namespace framelock
