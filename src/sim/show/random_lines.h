#pragma once

#include "drill/file/dice.h"

namespace framelock::sim {

/// The tables that give a drill's show the lines that `check` says to order, with little more room than that.
/// Each is stated, as a site's own or between two sites, and some are policed at just what is stated.
std::string draw_stated_lines(drill::Dice& dice, const std::string& drill_text);

}  // namespace framelock::sim
