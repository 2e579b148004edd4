#pragma once

#include "access/grant.h"
#include "show/show.h"

namespace framelock {

/// The part of a show that a token sees: its productions, their outputs, the venues that they may use with
/// their cameras, their cascades, and the nodes that serve them. All that the API server gives out is cut
/// down to this.
class TokenScope {
 public:
  TokenScope(const Show& show, const Grant& grant) : TokenScope(show, grant.sights()) {}
  TokenScope(const Show& show, const std::set<std::string>& productions);

  /// Of a production, output, venue or node.
  bool sees(Id id) const { return !hidden_.contains(id); }
  /// A cascade has its output's id, and is seen by those who may take it.
  bool sees_camera(Id id) const { return !hidden_cameras_.contains(id); }
  /// Of a production in any state.
  bool sees_production(const std::string& name) const { return sees_all_ || sights_.contains(name); }
  /// Whether a name is of something hidden, or of a part of that.
  bool hides_name(std::string_view name) const;
  /// Whether a name is of something in this show that it sees, or of a part of that.
  bool sees_name(std::string_view name) const;
  /// Whether it also sees what this show does not have yet.
  bool sees_all() const { return sees_all_; }
  /// Whether a sentence names something hidden.
  bool hides_text(std::string_view text) const;
  /// The text of an alarm of that kind, or why it is withheld.
  std::string cause_to_show(std::string_view kind, const std::string& text) const;
  /// In the order of the show file.
  const std::vector<Id>& productions() const { return productions_; }

 private:
  bool starts_with_cascade(std::string_view text) const;

  bool sees_all_ = false;
  std::set<std::string> sights_;
  std::vector<Id> productions_;
  std::set<Id> hidden_;
  std::set<Id> hidden_cameras_;
  std::set<std::string, std::less<>> hidden_names_;  ///< But for cameras and outputs, which begin with one.
  std::set<std::string, std::less<>> seen_names_;
  std::vector<std::string> cascades_;        ///< Those that it sees, though their production may be hidden.
  std::vector<std::string> hidden_outputs_;  ///< But for those.
};

}  // namespace framelock
