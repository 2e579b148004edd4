#pragma once

#include "catalogue/apply_answer.h"
#include "setup/own_file.h"
#include "show/keys/show_key.h"

namespace framelock {

/// A node's wish to put its own file in force. Only one that has the show's key beside it can have one, as in
/// a show that runs from one folder.
class Wish {
 public:
  enum class Kind : std::uint8_t {
    kNone,
    kFound,
    kReload,
    kStartOffAir,  ///< Every router had been stopped. It is tried until the catalogue answers.
    kOrder,        ///< To start the catalogue again, on the file in force.
  };

  Wish(const OwnFile& file, NameService names) : file_(file), names_(std::move(names)) {}

  /// It ends any refusal, and replaces any other wish, but waits for a founding.
  void make(Kind kind);
  Kind kind() const { return kind_; }

  /// What to ask the catalogue for, if anything is to be asked now. `show` is the one that the node runs.
  std::optional<ShowFile> next_request(const Version& in_force, const Show& show,
                                       std::optional<ShowTime> now);
  void hear(const ApplyAnswer& answer);

  /// Refuses the file, if it would be refused on air.
  void judge(const Version& in_force, const Show& show);
  void refuse(std::string_view cause);
  /// Empty if there is none.
  const std::string& refusal() const { return refusal_; }
  void forget_refusal() { refusal_.clear(); }
  /// Why the show cannot be founded here. It is tried again.
  const std::string& founding_trouble() const { return founding_trouble_; }

 private:
  std::optional<ShowFile> found(const Version& in_force, const Show& show);
  std::optional<ShowFile> order(const Version& in_force, const Show& show);
  std::optional<ShowFile> change(const Version& in_force, const Show& show, std::optional<ShowTime> now);

  const OwnFile& file_;
  NameService names_;
  Kind kind_ = Kind::kNone;
  Kind after_founding_ = Kind::kNone;
  std::optional<Kind> asking_for_;  ///< kNone if that wish has been replaced.
  std::uint64_t asked_at_version_ = 0;
  std::uint64_t awaited_version_ = 0;
  std::filesystem::path founding_in_;  ///< The folder that has the note.
  bool is_founding_over_ = false;
  bool is_reload_unanswered_ = false;
  std::string refusal_;
  std::string founding_trouble_;
};

}  // namespace framelock
