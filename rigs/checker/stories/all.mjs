// Every anthology of stories.
import { CORRECTIONS } from "./corrections.mjs";
import { DRILLS } from "./drills.mjs";
import { GETS } from "./gets.mjs";
import { GIT } from "./git.mjs";
import { PEOPLE } from "./people.mjs";

export const ANTHOLOGIES = [DRILLS, CORRECTIONS, GETS, GIT, PEOPLE];
export const [SCENES, JUDGES, FORGERIES] = ["scenes", "judges", "forgeries"].map((part) =>
  Object.assign({}, ...ANTHOLOGIES.map((anthology) => anthology[part])),
);
