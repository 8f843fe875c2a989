add_layer(mptcp DEPENDS haul_wire haul_congestion)
