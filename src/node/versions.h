// Keeps a node's newest version of the show: on its disk, and up with the routers'.
#pragma once

#include <set>

#include "node/node.h"
#include "node/part_exchange.h"
#include "node/saving_record.h"

namespace framelock {

/// Whether a catalogue can have given its files that number.
bool is_well_numbered(const VersionListing& listing);

/// Only the node's control thread may use it, but for `published`.
class Versions {
 public:
  /// A new version waits this long for the disk. After that the node uses it all the same.
  static constexpr Duration kSavePatience = 1s;

  Versions(Node& node, Records& records);

  /// Is given each newer version, in order, though some may be skipped.
  std::function<void(VersionPtr)> on_version = [](const VersionPtr& /*version*/) {};
  /// Why a router will not have the show founded on that file, if it will not.
  std::function<std::optional<std::string>(const ShowFile&)> object_to_founding =
      [](const ShowFile& /*first*/) { return std::nullopt; };
  /// Whether it knows which file it last ran under an earlier release, and so can object.
  bool knows_last_file = false;
  /// Why this machine could not run that file. None such is vouched for or saved. Any thread may call it.
  std::function<std::optional<std::string>(const ShowFile&)> why_unreadable = [](const ShowFile& /*file*/) {
    return std::nullopt;
  };
  /// A supervisor has ordered a start, and the catalogue waits too. Only the show's key can order that.
  std::function<void()> on_catalogue_order = [] {};
  /// The file was edited while the show was stopped. Until that is settled, the router is not live to desks.
  MonoTime edit_awaited_until = MonoTime::min();
  /// It must have signed a file. It is the bundle's, so whoever hands those out can replace a lost one.
  PublicKey show_key{};
  /// For copying whole files. Set it before the node's threads start.
  RunAside run_aside = [](const std::function<void()>& job) { job(); };
  /// The last that `on_version` was given, or else the one on disk at the start. Null if there is none.
  VersionPtr published() const { return *published_.get(); }
  std::uint64_t published_number() const { return published_number_; }
  /// Of its file.
  const Digest& published_digest() const { return published_digest_; }
  /// Whether it has the approval of the show's key.
  bool is_signed(const FileListing& file) const;

  /// Its number is zero if the node has none. It may still be on its way to the disk.
  const VersionListing& newest() const { return newest_; }
  /// Saves and then publishes a version that is newer than the newest, and whose parts are on the shelf.
  void take(MonoTime now, const VersionListing& listing);
  /// Likewise for one that has come by another way than a link, if a catalogue can have made it.
  void offer(MonoTime now, const VersionListing& listing, Parts parts);
  /// Whether it is fetching one and getting on, or is putting it together. Others wait for that.
  bool is_taking_newer(MonoTime now) const;
  PartExchange& parts() { return parts_; }

  /// That router's or desk's probes tell of a newer version.
  void hear_of_newer(Id peer) { ahead_.insert(peer); }
  /// Takes Topic::kVersionRequest and kVersion. False for a message that does not decode, or a version that
  /// no catalogue can have made.
  bool on_message(MonoTime now, const Message& message);
  MonoTime poll(MonoTime now);
  void add_status(MonoTime now, Status& status) const;

 private:
  struct Copying {
    VersionListing listing;
    std::shared_ptr<const PartFetch> fetch;
    MonoTime began;
  };

  bool is_credible(const VersionListing& listing) const;
  bool hear_listing(MonoTime now, Id router, VersionListing listing);
  MonoTime copy(MonoTime now);
  std::optional<Id> choose_source(MonoTime now);
  MonoTime publish(MonoTime now);

  Node& node_;
  Records& records_;
  PartExchange parts_;

  VersionListing newest_;
  Parts held_;
  Parts held_before_;  ///< For a node that is still fetching them, and for a refused file that comes again.
  std::shared_ptr<Latest<VersionPtr>> unpublished_;  ///< It is filled once the version has been put together.
  std::shared_ptr<Latest<std::string>> refusal_;     ///< It is filled instead, if the version cannot be read.
  std::optional<SavingRecord> save_;
  MonoTime taken_at_;
  MonoTime unsaved_since_;
  Latest<VersionPtr> published_;
  std::uint64_t published_number_ = 0;
  Digest published_digest_{};

  std::set<Id> ahead_;
  std::set<Id> tried_;  ///< Those of them that it has asked for this version.
  MonoTime ask_at_ = MonoTime::min();
  std::optional<Copying> copying_;
};

}  // namespace framelock
